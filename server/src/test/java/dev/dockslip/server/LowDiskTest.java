package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LowDiskTest {
  private static final int EMIT_BYTES = 1 << 20;
  private static final KeyType<String> ITEMS = KeyType.of("item", String.class);
  private static final Output<byte[]> BLOBS = new Output<>("blobs", Codec.bytes());

  private final int basePort = LoopbackPorts.reserveRange(3);
  private final List<String> addresses = List.of("127.0.0.1:" + basePort);

  @TempDir Path directory;

  @Test
  void acknowledgedEmitsFreeTheirSpaceWhileInputIsRefused() throws IOException {
    try (DockslipServer _ = startNewServer();
        DockslipClient client = DockslipClient.connect(addresses)) {
      Producer producer = client.openProducer(ProducerSettings.anonymous());
      for (int count = 0; count < 24; count++) {
        awaitResult(producer.submit(ITEMS, "key", "event"));
      }
      waitUntil("the emits are checkpointed", () -> getStoredBytes() > 16 * EMIT_BYTES);
    }

    try (DockslipServer _ = startServer("100000TiB");
        DockslipClient client = DockslipClient.connect(addresses);
        var _ = client.subscribe(BLOBS, ConsumerSettings.named("reader"), _ -> {})) {
      waitUntil("the space is free", () -> getStoredBytes() < EMIT_BYTES);
    }
  }

  private long getStoredBytes() {
    File[] files = directory.resolve("node/state/rocksdb").toFile().listFiles();
    return Arrays.stream(files).mapToLong(File::length).sum();
  }

  private DockslipServer startNewServer() throws IOException {
    DockslipServer.bootstrap(createConfiguration("16MiB"));
    return startServer("16MiB");
  }

  private DockslipServer startServer(String minFreeDisk) throws IOException {
    return DockslipServer.start(
        createConfiguration(minFreeDisk),
        Application.builder()
            .addKeyType(
                ITEMS,
                (context, _) -> {
                  byte[] blob = new byte[EMIT_BYTES];
                  context.random().nextBytes(blob);
                  context.emit(BLOBS, blob);
                })
            .addOutput(BLOBS)
            .build());
  }

  private ServerConfiguration createConfiguration(String minFreeDisk) {
    Map<String, String> settings =
        Map.of(
            "node.id", "1",
            "node.data-directory", "node",
            "cluster.id", "0b6f3f0e-8c1d-4c57-9d0a-2f4f5a6b7c8d",
            "cluster.partitions", "1",
            "member.1.client-address", addresses.getFirst(),
            "member.1.peer-address", "127.0.0.1:" + (basePort + 1),
            "listen.http", "127.0.0.1:" + (basePort + 2),
            "log.retention", "8MiB",
            "limits.min-free-disk", minFreeDisk);
    return ServerConfiguration.parse(settings, directory);
  }
}
