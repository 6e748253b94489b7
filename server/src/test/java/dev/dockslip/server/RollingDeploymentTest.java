package dev.dockslip.server;

import static dev.dockslip.server.Conditions.TIMEOUT;
import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.RecordingService.Attempt;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the manual's steps for a new jar on real processes, while a producer submits events. */
class RollingDeploymentTest {
  private static final int KEY_COUNT = 8;
  private static final KeyType<String> COUNTERS = new KeyType<>("counter", Codec.utf8());

  /** The versions share their class names, and differ in the name and the request of the call. */
  private static final String APPLICATION_SOURCE =
      """
      import com.fasterxml.jackson.annotation.JsonTypeInfo;
      import dev.dockslip.api.*;

      public class Counters implements ApplicationProvider {
        @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
        public interface Event {}

        public record Call(String topic) implements Event {}

        static final ValueState<Integer> COUNT = ValueState.of("count", Integer.class);
        static final Codec<String> TEXT = Codec.of(String::getBytes, String::new);

        public Application createApplication(java.util.Map<String, String> properties) {
          var url = java.net.URI.create(properties.get("url"));
          return Application.builder()
              .addKeyType(KeyType.of("counter", Event.class), Counters::handleEvent)
              .addService(new Service<>("live", TEXT, TEXT), url)
              .addService(new Service<>("held", TEXT, TEXT), url)
              .build();
        }

        static void handleEvent(Context context, Event event) {
          String topic = ((Call) event).topic();
          int count = context.state(COUNT).orElse(0) + 1;
          String request = topic + " " + context.key() + " " + count + " VERSION";
          context.call("call-VERSION", new Service<>(topic, TEXT, TEXT), request);
          context.state(COUNT).set(count);
          context.reply(request);
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void everyInvocationFinishesOnTheVersionOfItsCallWithOneId() throws IOException {
    String oldJar = buildJar("v1");
    String newJar = buildJar("v2");
    try (RecordingService service = new RecordingService();
        LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .partitionCount(3)
                .setting("application.jar", oldJar)
                .setting("application.other-jars", newJar)
                .setting("log.retention", "8MiB")
                .setting("limits.min-free-disk", "16MiB")
                .applicationProperty("url", service.getUrl())
                .jvmOptions(ScriptedCluster.JVM_OPTIONS)
                .start();
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      Producer producer = client.openProducer(ProducerSettings.anonymous());
      service.makeUnavailable("held");
      List<CompletableFuture<Outcome>> heldOutcomes = submitToAllKeys(producer, "held");
      waitUntil(
          "every held key has called",
          () -> service.getAttempts("held").stream().distinct().count() == KEY_COUNT);
      List<String> liveReplies = new ArrayList<>(awaitReplies(submitToAllKeys(producer, "live")));
      AtomicBoolean isDeployed = new AtomicBoolean();
      CompletableFuture<?> load =
          CompletableFuture.runAsync(
              () -> {
                while (!isDeployed.get()) {
                  liveReplies.addAll(awaitReplies(submitToAllKeys(producer, "live")));
                }
              });

      for (LocalNode node : cluster.getNodes()) {
        node.stop();
        Map<String, String> settings = SettingsFile.read(node.getConfigurationFile());
        settings.putAll(Map.of("application.jar", newJar, "application.other-jars", oldJar));
        SettingsFile.write(node.getConfigurationFile(), settings);
        node.start();
        cluster.awaitReady(TIMEOUT);
      }
      isDeployed.set(true);
      awaitResult(load);
      liveReplies.addAll(awaitReplies(submitToAllKeys(producer, "live")));
      service.makeAvailable("held");

      List<String> heldReplies = awaitReplies(heldOutcomes);
      assertThat(heldReplies).allMatch(reply -> reply.endsWith(" 1 v1"));
      assertOneIdPerRequest(service.getAttempts("held"), heldReplies);
      assertThat(liveReplies.getFirst()).isEqualTo("live live-0 1 v1");
      assertThat(liveReplies.getLast())
          .isEqualTo("live live-%d %d v2", KEY_COUNT - 1, liveReplies.size() / KEY_COUNT);
      assertOneIdPerRequest(service.getAttempts("live"), liveReplies);
    }
  }

  private static void assertOneIdPerRequest(List<Attempt> attempts, List<String> requests) {
    assertThat(attempts.stream().distinct().map(Attempt::request).sorted().toList())
        .isEqualTo(requests.stream().sorted().toList());
    assertThat(attempts.stream().map(Attempt::callId).distinct()).hasSameSizeAs(requests);
  }

  private static List<CompletableFuture<Outcome>> submitToAllKeys(Producer producer, String topic) {
    String event = "{\"@class\": \"Counters$Call\", \"topic\": \"" + topic + "\"}";
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> producer.submit(COUNTERS, topic + "-" + index, event))
        .toList();
  }

  private static List<String> awaitReplies(List<CompletableFuture<Outcome>> outcomes) {
    return outcomes.stream()
        .map(outcome -> awaitResult(outcome).decodeReply(Codec.json(String.class)).orElseThrow())
        .toList();
  }

  private String buildJar(String version) throws IOException {
    return new TestJar(directory.resolve(version + ".jar"))
        .addSource("Counters", APPLICATION_SOURCE.replace("VERSION", version))
        .declareProvider("Counters")
        .writeFile()
        .toString();
  }
}
