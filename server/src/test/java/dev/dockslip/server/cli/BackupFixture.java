package dev.dockslip.server.cli;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.Attribute;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.ValueState;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What {@link BackupFixtureWriter} and {@link BackupFormatTest} agree on. */
public final class BackupFixture implements ApplicationProvider, KeyedHandler<String> {
  record Shipment(String carrier, int eventCount) {}

  static final KeyType<String> SHIPMENTS = KeyType.of("shipment", String.class);
  static final ValueState<Shipment> SHIPMENT = ValueState.of("shipment", Shipment.class);
  static final Attribute<String> CARRIER = Attribute.ofText("carrier");

  static final List<String> KEYS = IntStream.range(0, 16).mapToObj("key-%02d"::formatted).toList();
  static final String ERASED_KEY = "erased";
  static final String PRODUCER = "source";

  /** Every key has received the first before the split, and the second after it. */
  static final List<String> CARRIERS = List.of("first carrier", "second carrier");

  /** The writer's setting. Under it, a fixture's log and its erasure expire with its age. */
  static final String ERASURE_DEADLINE = "24h";

  static LocalClusterBuilder configureCluster(Path directory) {
    return LocalCluster.builder(directory)
        .nodeCount(1)
        .partitionCount(1)
        .applicationProvider(BackupFixture.class)
        .setting("cluster.id", "0b6f3c1e-8a52-4d97-b3e4-71c9d2a5f680")
        .setting("archive.uri", directory.resolve("archive").toString())
        .setting("archive.upload-interval", "200ms")
        .setting("log.retention", "8MiB")
        .setting("limits.min-free-disk", "16MiB")
        .jvmOptions(ScriptedCluster.JVM_OPTIONS);
  }

  @Override
  public Application createApplication(Map<String, String> properties) {
    return Application.builder().addKeyType(SHIPMENTS, this).build();
  }

  @Override
  public List<Attribute<?>> getAttributes() {
    return List.of(CARRIER);
  }

  @Override
  public void onEvent(Context context, String carrier) {
    int eventCount = context.state(SHIPMENT).orElse(new Shipment("", 0)).eventCount();
    context.state(SHIPMENT).set(new Shipment(carrier, eventCount + 1));
    context.attribute(CARRIER).set(carrier);
  }
}
