package dev.dockslip.testsupport;

import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** An S3-compatible store on loopback, for tests with the tag {@code program:weed}. */
public final class SeaweedServer implements AutoCloseable {
  public static final String BUCKET = "backups";
  public static final String REGION = "us-east-1";
  public static final String ACCESS_KEY_ID = "test-key";
  public static final String SECRET_ACCESS_KEY = "test-secret";

  private static final List<String> PORT_OPTIONS =
      Stream.of("s3", "master", "volume", "filer")
          .flatMap(role -> Stream.of("-" + role + ".port=", "-" + role + ".port.grpc="))
          .toList();

  // Above the nodes' ports, and below the ephemeral range, where an outgoing connection could take
  // a port before the server binds it.
  private static final int FIRST_PORT = 17_000;
  private static final int LAST_PORT = 30_000;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Path directory;
  private final List<Integer> ports = new ArrayList<>();
  private final Process process;

  /** Starts the server with its files in {@code directory}, and waits until the bucket exists. */
  public SeaweedServer(Path directory) throws IOException, InterruptedException {
    this.directory = Files.createDirectories(directory);
    Files.writeString(
        directory.resolve("s3.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(ACCESS_KEY_ID, SECRET_ACCESS_KEY));
    findFreePorts();
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=64",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=s3.json",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0"));
    for (int index = 0; index < PORT_OPTIONS.size(); index++) {
      command.add(PORT_OPTIONS.get(index) + ports.get(index));
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
    try {
      createBucket();
    } catch (IOException | InterruptedException exception) {
      close();
      throw exception;
    }
  }

  public URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + ports.get(0));
  }

  /** Returns the settings of a node that archives to this server. */
  public Map<String, String> getNodeSettings(String prefix) {
    return Map.of(
        "archive.uri", "s3://" + BUCKET + "/" + prefix,
        "archive.s3.endpoint", getEndpoint().toString(),
        "archive.s3.region", REGION,
        "archive.s3.access-key-id", ACCESS_KEY_ID,
        "archive.s3.secret-access-key", SECRET_ACCESS_KEY);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void findFreePorts() throws IOException {
    for (int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT);
        ports.size() < PORT_OPTIONS.size();
        port++) {
      try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        ports.add(socket.getLocalPort());
      } catch (BindException inUse) {
        // The next port replaces one that is in use.
      }
    }
  }

  /** A write succeeds only once all of the server's parts have found each other. */
  private void createBucket() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!tryWriteToBucket()) {
      if (!process.isAlive() || System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "weed did not start: " + Files.readString(directory.resolve("weed.log")));
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  /** Writes through the filer, which needs no signature, and whose directories are the buckets. */
  private boolean tryWriteToBucket() {
    int filerPort = ports.get(PORT_OPTIONS.indexOf("-filer.port="));
    URI file = URI.create("http://127.0.0.1:%d/buckets/%s/ready".formatted(filerPort, BUCKET));
    try {
      new Socket(InetAddress.getLoopbackAddress(), ports.get(0)).close();
      var connection = (HttpURLConnection) file.toURL().openConnection(Proxy.NO_PROXY);
      connection.setRequestMethod("PUT");
      connection.setReadTimeout((int) START_TIMEOUT.toMillis());
      connection.setDoOutput(true);
      connection.getOutputStream().write(1);
      return connection.getResponseCode() == HttpURLConnection.HTTP_CREATED;
    } catch (IOException notReady) {
      return false;
    }
  }
}
