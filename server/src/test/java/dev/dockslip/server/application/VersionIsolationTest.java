package dev.dockslip.server.application;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.server.TestJar;
import dev.dockslip.server.config.ApplicationSource;
import dev.dockslip.testkit.TestRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionIsolationTest {
  private static final KeyType<String> KEYS = new KeyType<>("key", Codec.utf8());

  @TempDir Path directory;

  @Test
  void eachVersionResolvesClassNamesInJsonToItsOwnClasses() throws IOException {
    String members =
        """
        @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) public interface Event {}
        public record Paid(int amount) implements Event {}
        """;
    String bindings =
        ".addKeyType(KeyType.of(\"key\", Event.class), (c, event) -> c.reply(\"%s \" + event))";
    Application current =
        loadApplication(
            createJar("new", members, bindings.formatted("new")).writeFile(),
            createJar("old", members, bindings.formatted("old")).writeFile());
    Application pinned = current.otherVersions().values().iterator().next();
    String event = "{\"@class\": \"Main$Paid\", \"amount\": 5}";

    assertThat(submitEvent(pinned, event)).isEqualTo("old Paid[amount=5]");
    assertThat(submitEvent(current, event)).isEqualTo("new Paid[amount=5]");
  }

  @Test
  void everyCallbackRunsWithItsOwnContextClassLoader() throws Exception {
    String members =
        """
        static final Output<String> LOG = Output.of("log", String.class);
        static final Service<String, String> LOCAL = Service.of("local", String.class, String.class);

        static String describe(String callback) {
          return callback + " "
              + (Thread.currentThread().getContextClassLoader() == Main.class.getClassLoader());
        }

        static class Handler implements KeyedHandler<String> {
          public void onEvent(Context context, String event) {
            context.emit(LOG, event);
            context.emit(LOG, describe("event"));
            context.callAsync("call", LOCAL, "");
            context.timers().set("timer", java.time.Duration.ofMinutes(1));
          }
          public void onTimer(Context context, FiredTimer timer) {
            context.emit(LOG, describe("timer"));
          }
          public void onCallResult(Context context, CallResult result) {
            context.emit(LOG, result.decodeResponse(LOCAL));
            context.emit(LOG, describe("result"));
          }
        }
        """;
    String bindings =
        """
        .addKeyType(
            new KeyType<>("key", Codec.<String>of(String::getBytes, _ -> describe("codec"))),
            new Handler())
        .addOutput(LOG)
        .addService(LOCAL, (_, _) -> describe("function"), ServicePolicy.DEFAULT)
        .addService(
            Service.of("http", String.class),
            new ServiceEndpoint.Http(
                java.net.URI.create("http://127.0.0.1"), () -> Map.of(describe("headers"), "")),
            ServicePolicy.DEFAULT)
        """;
    Application application = loadApplication(createJar("main", members, bindings).writeFile());
    var endpoint = (ServiceEndpoint.Http) application.services().get("http").endpoint();

    assertThat(callOnServerThread(endpoint.headers()::get)).containsOnlyKeys("headers true");
    assertThat(
            callOnServerThread(
                () -> {
                  TestRuntime runtime = TestRuntime.start(() -> application);
                  runtime.submit(KEYS, "k", "");
                  runtime.advanceTime(Duration.ofMinutes(2));
                  return runtime.getEmits(Output.of("log", String.class));
                }))
        .containsExactly("codec true", "event true", "function true", "result true", "timer true");
  }

  @Test
  void ownLibraryWinsOverThatOfTheServer() throws IOException {
    Path jar =
        createReplyingJar("io.netty.util.Version.identify().keySet()")
            .addSource(
                "Version",
                """
                package io.netty.util;
                public class Version {
                  public static java.util.Map<String, Version> identify() {
                    return java.util.Map.of("own", new Version());
                  }
                }
                """)
            .writeFile();

    assertThat(submitEvent(loadApplication(jar), "")).isEqualTo("[own]");
  }

  @Test
  void resourcesOfTheServerAreInvisibleExceptForTheApi() throws IOException {
    Path jar =
        createReplyingJar(
                """
                java.util.stream.Stream.of(
                        "dev/dockslip/api/Context.class",
                        "dev/dockslip/engine/Node.class",
                        "picocli/CommandLine.class",
                        "META-INF/io.netty.versions.properties")
                    .filter(path -> Main.class.getClassLoader().getResource(path) != null)
                    .toList()
                """)
            .writeFile();

    assertThat(submitEvent(loadApplication(jar), "")).isEqualTo("[dev/dockslip/api/Context.class]");
  }

  @Test
  void codecsHonorTheAnnotationsOfDatabind() throws IOException {
    String members =
        """
        @tools.jackson.databind.annotation.JsonNaming(
            tools.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy.class)
        public record Scan(boolean onTime, @JsonProperty("n") int count) {}
        """;
    String bindings =
        ".addKeyType(KEYS, (c, _) -> c.reply(new String(Codec.json(Scan.class).encode(new Scan(true, 2)))))";

    assertThat(submitEvent(loadApplication(createJar("main", members, bindings).writeFile()), ""))
        .contains("\"on_time\":true", "\"n\":2");
  }

  @Test
  void loggingIsSharedUnlessTheApplicationHasItsOwnProvider() throws IOException {
    TestJar jar =
        createReplyingJar(
                "org.slf4j.LoggerFactory.class.getClassLoader() == Context.class.getClassLoader()")
            .addSource("LoggerFactory", "package org.slf4j; public class LoggerFactory {}");
    assertThat(submitEvent(loadApplication(jar.writeFile()), "")).isEqualTo("true");

    jar.addText("META-INF/services/org.slf4j.spi.SLF4JServiceProvider", "OwnProvider");
    assertThat(submitEvent(loadApplication(jar.writeFile()), "")).isEqualTo("false");
  }

  private TestJar createReplyingJar(String expression) throws IOException {
    return createJar(
        "main", "", ".addKeyType(KEYS, (c, _) -> c.reply(\"\" + (%s)))".formatted(expression));
  }

  private TestJar createJar(String name, String members, String bindings) throws IOException {
    String source =
        """
      import com.fasterxml.jackson.annotation.*;
      import dev.dockslip.api.*;
      import java.util.*;

      public class Main implements ApplicationProvider {
        static final KeyType<String> KEYS = new KeyType<>("key", Codec.utf8());
        %s
        public Application createApplication(Map<String, String> properties) {
          return Application.builder()%s.build();
        }
      }
      """
            .formatted(members, bindings);
    return new TestJar(directory.resolve(name + ".jar"))
        .addSource("Main", source)
        .declareProvider("Main");
  }

  private static Application loadApplication(Path jar, Path... otherJars) {
    return new ApplicationSource(jar, List.of(otherJars), null, Map.of()).loadApplication();
  }

  private static String submitEvent(Application application, String event) {
    return TestRuntime.start(() -> application)
        .submit(KEYS, "k", event)
        .decodeReply(Codec.json(String.class));
  }

  /** Runs {@code task} with the server's context class loader, and checks that it is restored. */
  private static <T> T callOnServerThread(Callable<T> task) throws Exception {
    FutureTask<T> result = new FutureTask<>(task);
    Thread thread = new Thread(result);
    thread.setContextClassLoader(ClassLoader.getSystemClassLoader());
    thread.start();
    T value = result.get();
    assertThat(thread.getContextClassLoader()).isSameAs(ClassLoader.getSystemClassLoader());
    return value;
  }
}
