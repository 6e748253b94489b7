package dev.dockslip.kafka;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a source's digests in Kafka, as the offsets of a consumer group. A restore of Kafka rolls
 * them back with the topic, so the log is unchanged as far as a committed digest reaches.
 *
 * <p>A commit must not reach a restored cluster before the log has been compared. It therefore uses
 * only the connection on which the digests were read, which a restore closes.
 */
final class CommittedDigests implements AutoCloseable {
  private static final Pattern METADATA_PATTERN = Pattern.compile("(\\d+)/(-?\\d+)(?:/(-?\\d+))?");

  /** Far below any practical {@code connections.max.idle.ms}. */
  private static final long KEEP_ALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * What is committed for one topic partition.
   *
   * @param startOffset see {@link SourceToken#startOffset}. It outlasts a restore of Dockslip here
   */
  record Progress(LogDigest digest, long startOffset) {
    String formatMetadata() {
      String metadata = digest.startOffset() + "/" + digest.hash();
      return startOffset == digest.startOffset() ? metadata : metadata + "/" + startOffset;
    }
  }

  private final BrokerClient client;
  private final Admin admin;
  private final String groupId;
  private final String topic;

  /** The broker that takes commits, or null if the digests must be read again first. */
  private @Nullable Node coordinator;

  private long requestTimeNanos;

  /**
   * Compares the log with the digests, whose keys are partition numbers. It calls {@code keepAlive}
   * after each poll, since a broker closes an idle connection.
   */
  @FunctionalInterface
  interface Verifier {
    void verifyLog(Map<Integer, Progress> committed, Runnable keepAlive)
        throws InterruptedException;
  }

  CommittedDigests(BrokerClient client, Admin admin, String groupId, String topic) {
    this.client = client;
    this.admin = admin;
    this.groupId = groupId;
    this.topic = topic;
  }

  /** Reads the digests, and allows commits once {@code verifier} has accepted them. */
  void connect(Verifier verifier) throws InterruptedException {
    coordinator = null;
    Node broker = connectToCoordinator();
    verifier.verifyLog(readDigests(broker), () -> keepAlive(broker));
    coordinator = broker;
  }

  /** Reads what is committed, by partition number. Refuses commits until {@link #connect}. */
  Map<Integer, Progress> readProgress() throws InterruptedException {
    coordinator = null;
    return readDigests(connectToCoordinator());
  }

  /** Refuses commits until the next {@link #connect}. */
  void disconnect() {
    coordinator = null;
  }

  /** Returns true only if Kafka cannot have been restored since {@link #connect}. */
  boolean tryCommit(Map<Integer, Progress> digests) {
    try {
      commit(digests);
      return true;
    } catch (RetriableException _) {
      return false;
    }
  }

  /** Throws a retriable exception if {@link #connect} must be repeated. */
  void commit(Map<Integer, Progress> digests) {
    Node broker = coordinator;
    if (broker == null) {
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception("group " + groupId + " was not read");
    }
    List<OffsetCommitRequestPartition> partitions = new ArrayList<>();
    digests.forEach(
        (partition, progress) ->
            partitions.add(
                new OffsetCommitRequestPartition()
                    .setPartitionIndex(partition)
                    .setCommittedOffset(progress.digest().endOffset())
                    .setCommittedMetadata(progress.formatMetadata())));
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setTopics(
                List.of(new OffsetCommitRequestTopic().setName(topic).setPartitions(partitions)));
    coordinator = null;
    sendRequest(broker, OffsetCommitRequest.Builder.forTopicNames(request));
    coordinator = broker;
  }

  private void keepAlive(Node broker) {
    if (System.nanoTime() - requestTimeNanos >= KEEP_ALIVE_INTERVAL_NANOS) {
      findCoordinator(broker);
    }
  }

  private Node connectToCoordinator() throws InterruptedException {
    List<Node> brokers = List.copyOf(KafkaRequests.awaitResult(admin.describeCluster().nodes()));
    if (brokers.isEmpty()) {
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception("no broker is registered");
    }
    Node broker = brokers.get(ThreadLocalRandom.current().nextInt(brokers.size()));
    client.connect(broker);
    Node found = findCoordinator(broker);
    client.connect(found);
    return found;
  }

  private Node findCoordinator(Node broker) {
    var request = new FindCoordinatorRequestData().setKey(groupId);
    var response =
        (FindCoordinatorResponse) sendRequest(broker, new FindCoordinatorRequest.Builder(request));
    var found = response.coordinators().getFirst();
    return new Node(found.nodeId(), found.host(), found.port());
  }

  private Map<Integer, Progress> readDigests(Node broker) {
    var group = new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(null);
    var request = new OffsetFetchRequestData().setGroups(List.of(group));
    var response =
        (OffsetFetchResponse)
            sendRequest(broker, OffsetFetchRequest.Builder.forTopicNames(request, false));
    Map<Integer, Progress> digests = new HashMap<>();
    for (var committedTopic : response.group(groupId).topics()) {
      for (var partition : committedTopic.partitions()) {
        // An offset that one of Kafka's tools has set has no digest.
        Matcher matcher = METADATA_PATTERN.matcher(String.valueOf(partition.metadata()));
        if (committedTopic.name().equals(topic) && matcher.matches()) {
          var digest =
              new LogDigest(
                  Long.parseLong(matcher.group(1)),
                  partition.committedOffset(),
                  Long.parseLong(matcher.group(2)));
          long startOffset = Long.parseLong(requireNonNullElse(matcher.group(3), matcher.group(1)));
          digests.put(partition.partitionIndex(), new Progress(digest, startOffset));
        }
      }
    }
    return digests;
  }

  private AbstractResponse sendRequest(Node broker, AbstractRequest.Builder<?> request) {
    AbstractResponse response = client.sendRequest(broker, request);
    requestTimeNanos = System.nanoTime();
    for (Errors error : response.errorCounts().keySet()) {
      if (error == Errors.GROUP_AUTHORIZATION_FAILED) {
        throw new IllegalStateException(
            "the source needs the Read permission for consumer group " + groupId);
      }
      if (error != Errors.NONE) {
        throw error.exception(
            "%s of group %s failed: %s".formatted(request.apiKey().name, groupId, error.message()));
      }
    }
    return response;
  }

  @Override
  public void close() {
    client.close();
  }
}
