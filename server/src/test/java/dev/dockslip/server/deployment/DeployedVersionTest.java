package dev.dockslip.server.deployment;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.server.TestJar;
import dev.dockslip.server.calls.ThreadedServiceTransport;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.testkit.TestRuntime;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node frees the classes of a version that is retired, or that has failed to load. */
class DeployedVersionTest {
  private static final String LOADER_PROPERTY = DeployedVersionTest.class.getName();
  private static final String SOURCE =
      """
      import dev.dockslip.api.*;
      import java.sql.*;
      import java.util.*;

      public class Main implements ApplicationProvider {
        record Stop(String name) {}

        record Route(List<Stop> stops) {}

        static final ValueState<Route> ROUTE = ValueState.of("route", Route.class);
        static final Service<Route, Stop> PLANNER = Service.of("planner", Route.class, Stop.class);

        public Application createApplication(Map<String, String> properties) {
          ClassLoader loader = Main.class.getClassLoader();
          System.getProperties().put("PROPERTY", new java.lang.ref.WeakReference<>(loader));
          Codec.json(Route.class).decode(Codec.json(Route.class).encode(new Route(List.of())));
          try {
            DriverManager.registerDriver(
                (Driver) java.lang.reflect.Proxy.newProxyInstance(
                    loader,
                    new Class<?>[] {Driver.class},
                    (proxy, method, arguments) -> method.getName().equals("toString") ? "" : null));
            STATEMENT
          } catch (SQLException | InterruptedException exception) {
            throw new IllegalStateException(exception);
          }
          return Application.builder()
              .addKeyType(new KeyType<>("key", Codec.utf8()), (context, event) -> {
                context.state(ROUTE).set(new Route(List.of(new Stop(event))));
                context.reply(context.state(ROUTE).get().get());
              })
              .addService(PLANNER, java.net.URI.create("http://127.0.0.1"))
              .build();
        }
      }
      """;

  @TempDir Path directory;

  private final ThreadedServiceTransport transport = new ThreadedServiceTransport(List.of());

  @AfterEach
  void closeTransport() {
    transport.close();
    System.getProperties().remove(LOADER_PROPERTY);
  }

  @Test
  void retiredVersionIsCollected() throws IOException {
    runAndRelease(startLoad("Thread.sleep(0);"));

    waitUntilLoaderIsCollected();
  }

  @Test
  void failedVersionIsCollectedWhileItsFailureIsKept() throws IOException {
    DeployedVersion version = startLoad("Thread.sleep(-1);");

    Throwable failure = version.getApplication().handle((_, cause) -> cause).join();

    waitUntilLoaderIsCollected();
    assertThat(failure).hasMessageContaining("negative");
  }

  @Test
  void withdrawnVersionWhoseProviderBlocksIsCollected() throws IOException {
    DeployedVersion version = startLoad("Thread.sleep(Long.MAX_VALUE);");
    waitUntil("the provider runs", () -> System.getProperties().containsKey(LOADER_PROPERTY));

    version.releaseVersion();

    waitUntilLoaderIsCollected();
  }

  private static void runAndRelease(DeployedVersion version) {
    Application application = version.getApplication().join();
    assertThat(
            TestRuntime.start(() -> application)
                .submit(new KeyType<>("key", Codec.utf8()), "k", "depot")
                .decodeReply(Codec.utf8()))
        .contains("depot");
    version.releaseVersion();
  }

  private static void waitUntilLoaderIsCollected() {
    Reference<?> loader = (Reference<?>) System.getProperties().get(LOADER_PROPERTY);
    waitUntil(
        "the class loader is collected",
        () -> {
          System.gc();
          return loader.refersTo(null);
        });
  }

  private DeployedVersion startLoad(String statement) throws IOException {
    Path jar =
        new TestJar(directory.resolve("main.jar"))
            .addSource(
                "Main", SOURCE.replace("PROPERTY", LOADER_PROPERTY).replace("STATEMENT", statement))
            .declareProvider("Main")
            .writeFile();
    ServerConfiguration configuration =
        ServerConfiguration.parse(
            Map.of(
                "node.id",
                "1",
                "listen.http",
                "127.0.0.1:3",
                "node.data-directory",
                "node",
                "cluster.id",
                "0b6f3f0e-8c1d-4c57-9d0a-2f4f5a6b7c8d",
                "member.1.client-address",
                "127.0.0.1:1",
                "member.1.peer-address",
                "127.0.0.1:2"),
            directory);
    return DeployedVersion.startLoad(configuration, transport, jar);
  }
}
