package dev.dockslip.testkit;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Context;
import dev.dockslip.api.ValueState;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A random class writes state, and a randomly derived older one rewrites it. Every field survives,
 * or the key pauses with its value unchanged.
 */
class AddedFieldPropertyTest {
  private static final int CASE_COUNT = 60;
  private static final List<String> ANNOTATIONS =
      List.of(
          "",
          "@JsonIgnoreProperties(ignoreUnknown = true)",
          "@JsonIgnoreProperties(value = \"retired\", ignoreUnknown = true)",
          "@JsonInclude(JsonInclude.Include.NON_NULL)",
          "@JsonInclude(JsonInclude.Include.NON_EMPTY)");

  /** The older code's changes to {@code value}, none of which removes a stop. */
  private static final List<String> REWRITES =
      List.of(
          "value",
          "new Tendered(value.stops()#)",
          "new InTransit(value.stops()#)",
          "new Tendered(value.stops().reversed().stream().toList()#)",
          "new Tendered(value.stops().stream().map(stop -> new Stop(stop.id()%)).toList()#)");

  private record Field(String type, String name, String value, boolean isInOlderClass) {}

  @TempDir Path directory;
  private Consumer<Context> handler = _ -> {};

  @Test
  void everyFieldSurvivesOrTheKeyPauses() throws Exception {
    Random random = new Random(43);
    StringBuilder source =
        new StringBuilder(
            "import com.fasterxml.jackson.annotation.*; import java.util.*; import java.util.function.*;"
                + " public class Generated {\n");
    for (int index = 0; index < CASE_COUNT; index++) {
      source.append(generateCase(index, random));
    }
    int pausedCount = 0;
    TestRuntime runtime =
        TestRuntime.start(
            () -> Applications.createApplication((context, _) -> handler.accept(context)));
    try (URLClassLoader loader = compileSource(source + "}")) {
      for (int index = 0; index < CASE_COUNT; index++) {
        pausedCount += isPausedByRewrite(runtime, loader, index) ? 1 : 0;
      }
    }
    assertThat(pausedCount).isBetween(1, CASE_COUNT - 1);
  }

  @SuppressWarnings("unchecked")
  private boolean isPausedByRewrite(TestRuntime runtime, ClassLoader loader, int index)
      throws Exception {
    String key = "case-" + index;
    Class<?> newer = loader.loadClass("Generated$Newer" + index);
    Class<?> older = loader.loadClass("Generated$Older" + index);
    Object written = ((Supplier<Object>) newer.getField("VALUE").get(null)).get();
    var rewrite = (UnaryOperator<Object>) older.getField("REWRITE").get(null);
    var newState =
        ValueState.of("value", (Class<Object>) loader.loadClass(newer.getName() + "$Shipment"));
    var oldState =
        ValueState.of("value", (Class<Object>) loader.loadClass(older.getName() + "$Shipment"));

    handler = context -> context.state(newState).set(written);
    runtime.submit(Applications.KEYS, key, "write");
    handler =
        context ->
            context.state(oldState).set(rewrite.apply(context.state(oldState).get().orElseThrow()));
    runtime.submit(Applications.KEYS, key, "rewrite");

    Object stored = runtime.getState(Applications.KEYS, key, newState).orElseThrow();
    String error = runtime.getKeyState(Applications.KEYS, key).error();
    if (!error.isEmpty()) {
      assertThat(error).as(key).contains("could lose fields");
      assertThat(stored).as(key).isEqualTo(written);
    }
    assertThat(stored.toString().split("[\\[\\], ]+"))
        .as(key)
        .contains(written.toString().replace("Tendered", "").substring(1).split("[\\[\\], ]+"));
    return !error.isEmpty();
  }

  private static String generateCase(int index, Random random) {
    List<Field> fields = generateFields("shipment", random);
    List<Field> stopFields = generateFields("stop", random);
    List<Field> olderFields = fields.stream().filter(Field::isInOlderClass).toList();
    List<Field> olderStopFields = stopFields.stream().filter(Field::isInOlderClass).toList();
    String annotation = ANNOTATIONS.get(random.nextInt(ANNOTATIONS.size()));
    String stopValues = formatFields(stopFields, ", %3$s");
    String rewrite =
        REWRITES
            .get(random.nextInt(REWRITES.size()))
            .replace("#", formatFields(olderFields, ", value.%2$s()"))
            .replace("%", formatFields(olderStopFields, ", stop.%2$s()"));
    return """
        public interface Newer%d { %s
          Supplier<Object> VALUE = () -> new Tendered(List.of(new Stop(1%s), new Stop(2%s))%s); }
        public interface Older%d { %s
          UnaryOperator<Shipment> REWRITE = value -> %s; }
        """
        .formatted(
            index,
            declareClasses(annotation, fields, stopFields),
            stopValues,
            stopValues,
            formatFields(fields, ", %3$s"),
            index,
            declareClasses(annotation, olderFields, olderStopFields),
            rewrite);
  }

  private static List<Field> generateFields(String prefix, Random random) {
    List<Field> fields = new ArrayList<>();
    for (int index = random.nextInt(4); index > 0; index--) {
      String name = prefix + index;
      int number = 1 + random.nextInt(1000);
      boolean isInOlderClass = random.nextBoolean();
      fields.add(
          switch (random.nextInt(3)) {
            case 0 -> new Field("String", name, "\"hold" + number + "\"", isInOlderClass);
            case 1 -> new Field("long", name, number + "L", isInOlderClass);
            default -> new Field("List<Integer>", name, "List.of(" + number + ")", isInOlderClass);
          });
    }
    return fields;
  }

  private static String declareClasses(
      String annotation, List<Field> fields, List<Field> stopFields) {
    String components = formatFields(fields, ", %s %s");
    return """
        sealed interface Shipment { List<Stop> stops(); %s }
        @ record Stop(int id%s) {}
        @ record Tendered(List<Stop> stops%s) implements Shipment {}
        @ record InTransit(List<Stop> stops%s) implements Shipment {}
        """
        .replace("@", annotation)
        .formatted(
            formatFields(fields, "%s %s();"),
            formatFields(stopFields, ", %s %s"),
            components,
            components);
  }

  private static String formatFields(List<Field> fields, String format) {
    return fields.stream()
        .map(field -> format.formatted(field.type(), field.name(), field.value()))
        .collect(joining());
  }

  private URLClassLoader compileSource(String source) throws Exception {
    Path file = Files.writeString(directory.resolve("Generated.java"), source);
    String classPath = System.getProperty("java.class.path");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-cp", classPath, file.toString()))
        .isZero();
    return new URLClassLoader(new URL[] {directory.toUri().toURL()}, getClass().getClassLoader());
  }
}
