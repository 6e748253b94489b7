package dev.dockslip.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.ObjectMapper;

/** Keeps the manual's Java examples and its table of pages current. */
class DocumentationTest {
  private static final Path REPOSITORY = Path.of("..");
  private static final Pattern JAVA_BLOCK = Pattern.compile("(?s)```java\n(.*?)```");

  /** Declares the application's own names that the examples use, and takes one example. */
  private static final String SCAFFOLD =
      """
      import dev.dockslip.api.*;
      import dev.dockslip.api.ResponseClassifier.Verdict;
      import dev.dockslip.client.*;
      import java.net.URI;
      import java.nio.file.*;
      import java.time.*;
      import java.util.*;
      import java.util.function.Function;

      class Example {
        interface Ping { String shipmentId(); Ping event(); long position(); }
        interface Hold { String id(); }
        interface ShipmentV1 {}
        interface Shipment {
          static Shipment fromV1(ShipmentV1 old) { return null; }
          Shipment NEW = null;
          String holdId();
          Shipment withPing(Ping ping);
          Shipment withHold(String id);
          Shipment asOverdue();
        }
        interface Feed { List<Ping> readAfter(long position); }
        interface Database { <T> T inTransaction(Function<Transaction, T> body); }
        interface Transaction {
          Optional<Cursor> lockCursor(int partition);
          void putCursor(int partition, Cursor cursor);
          int insertUpdates(List<Emitted<Shipment>> emits);
        }
        KeyType<Ping> SHIPMENTS;
        Output<Shipment> SHIPMENT_UPDATES;
        Output<String> DISPATCH;
        Service<String, String> PAYMENTS, TEXTS;
        Application.Builder builder;
        Context context;
        ServicePolicy policy;
        String text;
        URI uri;
        DockslipClient client;
        Database database;
        Feed feed;
        Ping ping;

      %s
      }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "README.md",
        "docs/backup.md",
        "docs/calls.md",
        "docs/clients.md",
        "docs/handlers.md",
        "docs/keys.md",
        "docs/security.md"
      })
  void examplesCompile(String page, @TempDir Path directory) throws IOException {
    for (String example : readJavaBlocks(page)) {
      String member =
          example.matches("(?s)(public|static) .*") ? example : "void run() {\n" + example + "}";
      Path source =
          Files.writeString(directory.resolve("Example.java"), SCAFFOLD.replace("%s", member));
      StringWriter messages = new StringWriter();
      PrintWriter writer = new PrintWriter(messages);

      int exitStatus =
          ToolProvider.findFirst("javac")
              .orElseThrow()
              .run(writer, writer, "-cp", System.getProperty("java.class.path"), source.toString());

      assertThat(exitStatus).as(messages.toString()).isZero();
    }
  }

  /** bin/test-tutorial compiles and runs the project. */
  @Test
  void tutorialQuotesTheProjectTemplate() throws IOException {
    String sources =
        Resources.readText("template/ShipmentHandler.java.txt")
            + Resources.readText("template/UpdateCounter.java.txt")
            + Resources.readText("template/ShipmentHandlerTest.java.txt");

    assertThat(readJavaBlocks("docs/tutorial.md"))
        .allSatisfy(example -> assertThat(sources).containsIgnoringWhitespaces(example));
  }

  @ParameterizedTest
  @ValueSource(strings = {"docs/clients.md", "examples/spring-boot/pom.xml"})
  void springBootOverridesNameTheLibraryVersionsInUse(String file) {
    assertThat(REPOSITORY.resolve(file))
        .content()
        .contains(
            Stream.of(ByteBuf.class, JsonProperty.class, ObjectMapper.class)
                .map(type -> "<version>" + type.getPackage().getImplementationVersion() + "<")
                .toList());
  }

  @Test
  void readmeListsEveryPage() throws IOException {
    try (Stream<Path> files = Files.list(REPOSITORY.resolve("docs"))) {
      assertThat(REPOSITORY.resolve("README.md"))
          .content()
          .contains(
              files
                  .filter(Files::isRegularFile)
                  .map(page -> "](docs/" + page.getFileName() + ") |")
                  .toList());
    }
  }

  private static List<String> readJavaBlocks(String page) throws IOException {
    List<String> blocks =
        JAVA_BLOCK
            .matcher(Files.readString(REPOSITORY.resolve(page)))
            .results()
            .map(block -> block.group(1))
            .toList();
    assertThat(blocks).as(page).isNotEmpty();
    return blocks;
  }
}
