package dev.dockslip.server.cli;

import static dev.dockslip.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.TestJar;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckValuesCommandTest {
  /** Each {@code %s} is an annotation that declares how to read a class. */
  @SuppressWarnings("InlineFormatString")
  private static final String SOURCE =
      """
      import com.fasterxml.jackson.annotation.*;
      import dev.dockslip.api.*;
      import java.util.List;

      public class Handler {
        %s static class Load {
          long weight;
          public void setWeight(long kilograms) { weight = kilograms * 1000; }
        }

        static class Dock {
          String name;
          public void setName(String name) { this.name = name; }
        }

        static class Undeclared {
          String name;
          public void setName(String name) { this.name = name.strip(); }
        }

        sealed interface Reminder {}

        record Overweight(List<Load> loads, Dock dock) implements Reminder {}

        %s record Stay(long start) {
          @JsonProperty long getDwell() { return System.nanoTime() - start; }
        }

        static final ValueState<Stay> STAY = ValueState.of("stay", Stay.class);

        static Reminder readReminder(FiredTimer timer) {
          return timer.decodePayload(Codec.json(Reminder.class));
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void listsTheClassesWhoseStoredJsonHasTwoReadings() throws IOException {
    CommandResult result = runCommand("check-values", "--app", writeJar("", ""));

    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.output().lines())
        .satisfiesExactly(
            line -> assertThat(line).contains("Handler$Load: setWeight", "@LegacyJson"),
            line -> assertThat(line).contains("Handler$Stay: getDwell", "@JsonIgnoreProperties"),
            line -> assertThat(line).isEqualTo("2 of 5 classes are affected"));
  }

  @Test
  void classesThatDeclareTheirReadingAreNotListed() throws IOException {
    Path jar =
        writeJar(
            "@LegacyJson(LegacyJson.Reading.SETTERS)",
            "@JsonIgnoreProperties(value = \"dwell\", allowGetters = true)");

    assertThat(runCommand("check-values", "--app", jar, "--json").expectJson())
        .hasToString("{\"class_count\":5,\"findings\":[]}");
  }

  @Test
  void missingJarIsAnError() {
    runCommand("check-values", "--app", directory.resolve("absent.jar")).expectError("absent.jar");
  }

  private Path writeJar(String loadAnnotation, String stayAnnotation) throws IOException {
    return new TestJar(directory.resolve("application.jar"))
        .addSource("Handler", SOURCE.formatted(loadAnnotation, stayAnnotation))
        .writeFile();
  }
}
