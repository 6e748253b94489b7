package dev.dockslip.server;

import static dev.dockslip.server.Conditions.TIMEOUT;
import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.KeyType;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Values and replays across real JVMs, each with its own identity hashes. */
class ExactValuesClusterTest {
  private static final int KEY_COUNT = 30;

  record Item(DayOfWeek day, String name) {}

  record Order(Set<Item> items) {}

  sealed interface Status {}

  record Held(List<Item> items) implements Status {}

  private static final KeyType<Order> ORDERS = KeyType.of("order", Order.class);
  private static final ValueState<Status> STATUS = ValueState.of("status", Status.class);

  private static final String APPLICATION_SOURCE =
      """
      import dev.dockslip.api.*;
      import java.util.*;

      public class Orders implements ApplicationProvider {
        enum Day { MONDAY, TUESDAY, WEDNESDAY, THURSDAY, FRIDAY, SATURDAY, SUNDAY }
        record Item(Day day, String name) {}
        record Order(Set<Item> items) {}
        record Hold(String topic, Set<Item> items, List<Item> inIterationOrder) {}
        sealed interface Status {}
        record Held(List<Item> items) implements Status {}

        static final Service<Hold, String> HOLDS = Service.of("holds", Hold.class);

        public Application createApplication(Map<String, String> properties) {
          return Application.builder()
              .addKeyType(KeyType.of("order", Order.class), Orders::handleOrder)
              .addService(HOLDS, java.net.URI.create(properties.get("url")))
              .build();
        }

        static void handleOrder(Context context, Order order) {
          List<Item> items = List.copyOf(order.items());
          context.call("hold", HOLDS, new Hold("hold ", new HashSet<>(items), items));
          context.state(ValueState.of("status", Status.class)).set(new Held(items));
        }
      }
      """;

  /** The service's topic is a request's text before its first space. */
  private static final String TOPIC = "{\"topic\":\"hold";

  @TempDir Path directory;

  @Test
  void requestFromASetOfEnumsIsReplayedByOtherProcesses() throws IOException {
    Path jar =
        new TestJar(directory.resolve("orders.jar"))
            .addSource("Orders", APPLICATION_SOURCE)
            .declareProvider("Orders")
            .writeFile();
    List<Item> items = Arrays.stream(DayOfWeek.values()).map(day -> new Item(day, "a")).toList();
    try (RecordingService service = new RecordingService();
        LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .partitionCount(3)
                .setting("application.jar", jar.toString())
                .setting("log.retention", "8MiB")
                .setting("limits.min-free-disk", "16MiB")
                .applicationProperty("url", service.getUrl())
                .jvmOptions(ScriptedCluster.JVM_OPTIONS)
                .start();
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      Producer producer = client.openProducer(ProducerSettings.anonymous());
      service.makeUnavailable(TOPIC);
      List<CompletableFuture<Outcome>> outcomes =
          IntStream.range(0, KEY_COUNT)
              .mapToObj(
                  index -> producer.submit(ORDERS, "key" + index, new Order(Set.copyOf(items))))
              .toList();
      waitUntil(
          "every key has called",
          () -> service.getAttempts(TOPIC).stream().distinct().count() == KEY_COUNT);

      cluster.getNodes().forEach(LocalNode::kill);
      cluster.getNodes().forEach(LocalNode::start);
      cluster.awaitReady(TIMEOUT);
      service.makeAvailable(TOPIC);

      assertThat(outcomes)
          .allMatch(outcome -> awaitResult(outcome).status() == Outcome.Status.PROCESSED);
      assertThat(service.getAttempts(TOPIC).stream().distinct()).hasSize(KEY_COUNT);
      assertThat(awaitResult(client.getStateReader().readValue(ORDERS, "key0", STATUS)))
          .contains(new Held(items));
    }
  }
}
