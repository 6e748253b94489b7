package dev.dockslip.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a sink's cursor topic at least as durable as its output topic. If Kafka lost a cursor and
 * kept the records that it covers, the sink would write them again.
 */
final class CursorTopicSetup {
  private static final Logger LOGGER = LoggerFactory.getLogger(CursorTopicSetup.class);
  private static final Duration PROPAGATION_DELAY = Duration.ofMillis(200);

  /**
   * Kafka never compacts the active segment, and a new sink reads all of it. Hosted services refuse
   * less than 50 MiB.
   */
  private static final int SEGMENT_BYTES = 64 << 20;

  /** Selects the more durable of two values of each setting. */
  private static final Map<String, LongBinaryOperator> SELECTORS_BY_SETTING =
      Map.of(
          TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, Math::max,
          TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, Math::min,
          TopicConfig.FLUSH_MS_CONFIG, Math::min);

  private final String cursorTopic;
  private final TopicDescription output;
  private final String outputTopic;
  private final Admin admin;

  CursorTopicSetup(String cursorTopic, TopicDescription output, Admin admin) {
    this.cursorTopic = cursorTopic;
    this.output = output;
    outputTopic = output.name();
    this.admin = admin;
  }

  /** Creates the cursor topic, or raises its settings. It never lowers one: sinks share it. */
  void prepareTopic() throws InterruptedException {
    Config outputConfig = readConfig(outputTopic);
    int outputReplicaCount = Collections.max(readReplicaCounts(output));
    if (!topicExists()) {
      createTopic(outputConfig, outputReplicaCount);
    }
    checkReplicaCount(outputReplicaCount);
    while (true) {
      Config cursorConfig = readConfig(cursorTopic);
      checkCompacted(cursorConfig);
      Map<String, String> changes = selectDurableSettings(cursorConfig, outputConfig);
      cursorConfig.entries().forEach(entry -> changes.remove(entry.name(), entry.value()));
      if (changes.isEmpty()) {
        return;
      }
      alterSettings(changes);
      Thread.sleep(PROPAGATION_DELAY);
    }
  }

  /** Returns each partition's number of replicas, without those that a reassignment removes. */
  private List<Integer> readReplicaCounts(TopicDescription topic) throws InterruptedException {
    Map<TopicPartition, Integer> replicaCounts = new LinkedHashMap<>();
    for (TopicPartitionInfo info : topic.partitions()) {
      replicaCounts.put(new TopicPartition(topic.name(), info.partition()), info.replicas().size());
    }
    try {
      KafkaRequests.awaitResult(
              admin.listPartitionReassignments(Set.copyOf(replicaCounts.keySet())).reassignments())
          .forEach(
              (partition, move) ->
                  replicaCounts.replace(
                      partition, move.replicas().size() - move.removingReplicas().size()));
    } catch (RetriableException exception) {
      throw exception;
    } catch (ApiException refusal) {
      LOGGER.info(
          "Replicas that move between brokers count twice for topic {}, because Kafka does not list its reassignments: {}",
          topic.name(),
          refusal.toString());
    }
    return List.copyOf(replicaCounts.values());
  }

  private void checkReplicaCount(int outputReplicaCount) throws InterruptedException {
    int replicaCount =
        readReplicaCounts(KafkaRequests.describeTopic(admin, cursorTopic)).getFirst();
    if (replicaCount < outputReplicaCount) {
      throw new IllegalStateException(
          "cursor topic %s has %d replicas, fewer than the %d of topic %s; add replicas with kafka-reassign-partitions"
              .formatted(cursorTopic, replicaCount, outputReplicaCount, outputTopic));
    }
  }

  private void checkCompacted(Config cursorConfig) {
    String policy = cursorConfig.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    if (!policy.equals(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new IllegalStateException(
          "cursor topic %s has cleanup.policy=%s; expected compact".formatted(cursorTopic, policy));
    }
  }

  /** Omits the settings that the broker does not implement. */
  private static Map<String, String> selectDurableSettings(Config first, Config second) {
    Map<String, String> settings = new TreeMap<>();
    if (findValue(first, TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG) != null) {
      settings.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
    }
    SELECTORS_BY_SETTING.forEach(
        (name, selector) -> {
          String firstValue = findValue(first, name);
          String secondValue = findValue(second, name);
          if (firstValue != null && secondValue != null) {
            long value =
                selector.applyAsLong(Long.parseLong(firstValue), Long.parseLong(secondValue));
            settings.put(name, Long.toString(value));
          }
        });
    return settings;
  }

  private static @Nullable String findValue(Config config, String name) {
    ConfigEntry entry = config.get(name);
    return entry == null ? null : entry.value();
  }

  private Config readConfig(String topic) throws InterruptedException {
    return KafkaRequests.readTopicConfig(admin, topic);
  }

  /** Returns once a broker knows the topic. */
  private void createTopic(Config outputConfig, int replicaCount) throws InterruptedException {
    Map<String, String> settings = selectDurableSettings(outputConfig, outputConfig);
    // The topic inherits the broker's defaults, some of which hosted services do not let users set.
    outputConfig.entries().stream()
        .filter(entry -> entry.source() != ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
        .forEach(entry -> settings.remove(entry.name(), entry.value()));
    settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT);
    settings.put(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(SEGMENT_BYTES));
    NewTopic topic = new NewTopic(cursorTopic, 1, (short) replicaCount).configs(settings);
    try {
      KafkaRequests.awaitResult(admin.createTopics(List.of(topic)).all());
    } catch (TopicExistsException _) {
      // Another sink created it at the same time.
    }
    while (!topicExists()) {
      Thread.sleep(PROPAGATION_DELAY);
    }
  }

  private boolean topicExists() throws InterruptedException {
    return KafkaRequests.awaitResult(admin.listTopics().names()).contains(cursorTopic);
  }

  private void alterSettings(Map<String, String> settings) throws InterruptedException {
    LOGGER.info("Setting {} on cursor topic {}, for topic {}", settings, cursorTopic, outputTopic);
    Collection<AlterConfigOp> operations =
        settings.entrySet().stream()
            .map(setting -> new ConfigEntry(setting.getKey(), setting.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, cursorTopic);
    try {
      KafkaRequests.awaitResult(admin.incrementalAlterConfigs(Map.of(resource, operations)).all());
    } catch (AuthorizationException | PolicyViolationException exception) {
      throw new IllegalStateException(
          "cursor topic %s is less durable than topic %s; set %s on it, which Kafka refuses the sink: %s"
              .formatted(cursorTopic, outputTopic, settings, exception.getMessage()),
          exception);
    }
  }
}
