package dev.dockslip.server.containment;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.server.application.ApplicationClassLoader;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseMemoryTest {
  /** Application code. Returns an empty body if the transfer fails. */
  public static final class Downloader implements Function<URI, byte[]> {
    private final HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .executor(Executors.newFixedThreadPool(2))
            .build();

    @Override
    public byte[] apply(URI uri) {
      try {
        return client.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofByteArray()).body();
      } catch (IOException | InterruptedException _) {
        return new byte[0];
      }
    }
  }

  /** Runs in a JVM of its own, which exits at its first {@link OutOfMemoryError}. */
  static final class Runner {
    private static final byte[] CHUNK = new byte[10_000];
    private static final int BODY_BYTES = 200 * CHUNK.length;

    private Runner() {}

    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
      URI uri = startServer(/* isChunked= */ Boolean.parseBoolean(arguments[0]));
      var downloader =
          (Function<URI, byte[]>)
              ApplicationClassLoader.createForClassPath()
                  .loadClass(Downloader.class.getName())
                  .getConstructor()
                  .newInstance();
      int blockedCount = Integer.parseInt(arguments[1]);
      for (int index = 0; index < blockedCount; index++) {
        startBlockedCallback(() -> downloader.apply(uri));
        System.gc();
      }
      System.out.println("beside garbage: " + runCallbacks(1, () -> downloader.apply(uri)));
      for (int callbackCount : List.of(150, 20)) {
        System.out.println(
            callbackCount + ": " + runCallbacks(callbackCount, () -> downloader.apply(uri)));
      }
      System.exit(0);
    }

    /** Returns once the callback has discarded bodies of a sixteenth of the heap. It never ends. */
    private static void startBlockedCallback(Supplier<byte[]> download) {
      Semaphore hasDownloaded = new Semaphore(0);
      Thread.ofPlatform()
          .start(
              () -> {
                try (GuardedThread thread = GuardedThread.guardCurrentThread(Duration.ofHours(1))) {
                  thread.beginCallback();
                  for (int index = 0; index < 9; index++) {
                    var _ = download.get();
                  }
                  hasDownloaded.release();
                  new Semaphore(0).acquireUninterruptibly();
                }
              });
      hasDownloaded.acquireUninterruptibly();
    }

    private static Set<String> runCallbacks(int callbackCount, Supplier<byte[]> download) {
      Phaser transfers = new Phaser(callbackCount);
      List<CompletableFuture<String>> results =
          Stream.generate(
                  () ->
                      CompletableFuture.supplyAsync(
                          () -> runCallback(download, transfers), Thread.ofPlatform()::start))
              .limit(callbackCount)
              .toList();
      return new TreeSet<>(results.stream().map(CompletableFuture::join).toList());
    }

    /** Retains its body until all transfers have ended. */
    private static String runCallback(Supplier<byte[]> download, Phaser transfers) {
      try (GuardedThread thread = GuardedThread.guardCurrentThread(Duration.ofHours(1))) {
        thread.beginCallback();
        byte[] body = download.get();
        int phase = transfers.arrive();
        if (body.length > 0) {
          transfers.awaitAdvance(phase);
        }
        Violation violation = thread.endCallback();
        if (violation == null) {
          return body.length == BODY_BYTES && body[0] == 0 ? "complete" : "incomplete";
        }
        return violation.isContention() ? "repeated" : violation.toString();
      }
    }

    private static URI startServer(boolean isChunked) throws Exception {
      InetAddress host = InetAddress.getLoopbackAddress();
      HttpServer server = HttpServer.create(new InetSocketAddress(host, 0), 1000);
      server.setExecutor(Executors.newCachedThreadPool());
      server.createContext(
          "/",
          exchange -> {
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(200, isChunked ? 0 : BODY_BYTES);
            try (OutputStream output = exchange.getResponseBody()) {
              for (int offset = 0; offset < BODY_BYTES; offset += CHUNK.length) {
                output.write(CHUNK);
              }
            }
          });
      server.start();
      return new URI(
          "http", null, host.getHostAddress(), server.getAddress().getPort(), "/", null, null);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void responsesThatTogetherExceedTheHeapRepeatTheirRuns(
      boolean isChunked, @TempDir Path directory) {
    assertThat(runDownloads(isChunked, /* blockedCount= */ 0, directory))
        .content()
        .contains("150: [complete, repeated]", "20: [complete]");
  }

  @Test
  void discardedResponsesOfBlockedRunsRefuseNoTransfer(@TempDir Path directory) {
    assertThat(runDownloads(/* isChunked= */ false, /* blockedCount= */ 8, directory))
        .content()
        .contains("beside garbage: [complete]", "150: [complete, repeated]");
  }

  /** Returns the log of a {@link Runner}. */
  private static Path runDownloads(boolean isChunked, int blockedCount, Path directory) {
    Path log = directory.resolve("log");
    List<String> command =
        JavaCommand.create(
            List.of("-Xmx256m"),
            List.of(),
            Runner.class.getName(),
            List.of(String.valueOf(isChunked), String.valueOf(blockedCount)));

    try (ChildProcess child = ChildProcess.start(command, Map.of(), log)) {
      waitUntil("the JVM has exited", () -> !child.isAlive());
    }

    return log;
  }
}
