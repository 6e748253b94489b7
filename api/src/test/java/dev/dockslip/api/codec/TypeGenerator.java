package dev.dockslip.api.codec;

import static java.util.stream.Collectors.joining;

import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Writes the source of random records, classes and sealed interfaces, each with a generator. */
final class TypeGenerator {
  /** A type, and an expression for a random value that may use the variable {@code random}. */
  private record Expression(String type, String value) {}

  /** In both templates, E is an element type, K a key type, and e and k are their suppliers. */
  private record Container(boolean isSupported, String type, String value) {}

  private static final List<Container> CONTAINERS =
      List.of(
          createCollection(true, "List<$E>", "new ArrayList<$E>()"),
          createCollection(true, "Collection<$E>", "new LinkedList<$E>()"),
          createCollection(true, "Deque<$E>", "new LinkedList<$E>()"),
          // Distinct queues in a set would merge.
          createCollection(false, "Deque<$E>", "new ArrayDeque<$E>()"),
          createCollection(true, "ArrayDeque<$E>", "new ArrayDeque<$E>()"),
          createCollection(true, "Set<$E>", "new HashSet<$E>()"),
          createCollection(true, "Set<$E>", "new LinkedHashSet<$E>()"),
          createCollection(true, "HashSet<$E>", "new HashSet<$E>()"),
          createCollection(true, "LinkedHashSet<$E>", "new LinkedHashSet<$E>()"),
          createCollection(false, "Collection<$E>", "new HashSet<$E>()"),
          createCollection(false, "Iterable<$E>", "new HashSet<$E>()"),
          createCollection(false, "Queue<$E>", "new LinkedBlockingQueue<$E>(5)"),
          new Container(true, "SortedSet<$K>", "fillCollection(random, new TreeSet<$K>(), $k)"),
          new Container(
              true, "PriorityQueue<$K>", "fillCollection(random, new PriorityQueue<$K>(), $k)"),
          new Container(false, "Queue<$K>", "fillCollection(random, new PriorityQueue<$K>(), $k)"),
          new Container(
              false,
              "TreeSet<$K>",
              "fillCollection(random, new TreeSet<$K>(Comparator.reverseOrder()), $k)"),
          new Container(
              true,
              "EnumSet<java.time.DayOfWeek>",
              "EnumSet.of(java.time.DayOfWeek.FRIDAY, java.time.DayOfWeek.of(1 + random.nextInt(7)))"),
          new Container(
              true, "Set<java.time.DayOfWeek>", "EnumSet.allOf(java.time.DayOfWeek.class)"),
          new Container(true, "List<$E>", "Arrays.<$E>asList($e.get(), null)"),
          new Container(
              true, "Set<$E>", "Set.copyOf(fillCollection(random, new ArrayList<$E>(), $e))"),
          new Container(
              true, "Map<$K, $E>", "Map.copyOf(fillMap(random, new HashMap<$K, $E>(), $k, $e))"),
          new Container(
              true, "List<Optional<$K>>", "List.of(Optional.of($k.get()), Optional.<$K>empty())"),
          new Container(false, "Optional<$E>", "Optional.ofNullable(createOrNull(random, $e))"),
          new Container(
              false,
              "Optional<Optional<$E>>",
              "Optional.of(Optional.ofNullable(createOrNull(random, $e)))"),
          new Container(false, "Map.Entry<$K, $E>", "Map.entry($k.get(), $e.get())"),
          new Container(false, "Map<$E, $K>", "fillMap(random, new HashMap<$E, $K>(), $e, $k)"),
          new Container(true, "Box<$E>", "new Box<$E>($e.get())"),
          createMap(true, "Map", "new HashMap<$K, $E>()"),
          createMap(true, "Map", "new LinkedHashMap<$K, $E>()"),
          createMap(true, "Map", "new TreeMap<$K, $E>()"),
          createMap(true, "HashMap", "new LinkedHashMap<$K, $E>()"),
          createMap(true, "NavigableMap", "new TreeMap<$K, $E>()"),
          createMap(true, "ConcurrentMap", "new ConcurrentHashMap<$K, $E>()"),
          createMap(false, "Map", "new LinkedHashMap<$K, $E>(4, 1, true)"),
          createMap(false, "Map", "new TreeMap<$K, $E>(Comparator.reverseOrder())"),
          createMap(
              false, "SortedMap", "new ConcurrentSkipListMap<$K, $E>(Comparator.reverseOrder())"));

  private static final List<String> CLASS_ANNOTATIONS =
      List.of(
          "",
          "",
          "",
          "@JsonInclude(JsonInclude.Include.NON_NULL)",
          "@JsonInclude(JsonInclude.Include.NON_EMPTY)",
          "@JsonInclude(JsonInclude.Include.NON_DEFAULT)",
          "@JsonIgnoreProperties(ignoreUnknown = true)");
  private static final List<String> LOSSY_FIELD_ANNOTATIONS =
      List.of(
          "@JsonProperty(access = JsonProperty.Access.READ_ONLY)",
          "@JsonProperty(access = JsonProperty.Access.WRITE_ONLY)",
          "@JsonFormat(shape = JsonFormat.Shape.NUMBER_INT)",
          "@JsonFormat(shape = JsonFormat.Shape.STRING)",
          "@JsonInclude(content = JsonInclude.Include.NON_EMPTY)",
          "@JsonIgnoreProperties(\"field0\")",
          "@JsonAlias(\"field0\")",
          "@JsonSetter(nulls = Nulls.AS_EMPTY)",
          "@JsonMerge",
          "@JsonUnwrapped");

  private final Random random;
  private final StringBuilder declarations = new StringBuilder();
  private int typeCount;
  private boolean allowsUnsupported;

  TypeGenerator(Random random) {
    this.random = random;
  }

  /** Declares a type with a static method {@code create(Random)}, and returns its name. */
  String addRootType(boolean isSupported) {
    allowsUnsupported = !isSupported;
    return declareType(/* depth= */ 2).type();
  }

  /** Returns the source of the class {@code Generated}, which contains all types. */
  String getSource() {
    return """
        import static dev.dockslip.api.codec.Samples.*;
        import com.fasterxml.jackson.annotation.*;
        import java.util.*;
        import java.util.concurrent.*;
        import java.util.function.Supplier;
        public class Generated {
          public record Box<T>(T content) {}
          %s
        }"""
        .formatted(declarations);
  }

  private Expression createExpression(int depth) {
    int kind = depth == 0 ? 0 : random.nextInt(5);
    if (kind < 2) {
      return createScalar(Samples.SCALARS.size());
    }
    return kind == 2 ? declareType(depth - 1) : createContainer(depth - 1);
  }

  private Expression createScalar(int scalarCount) {
    int index = random.nextInt(scalarCount);
    String type = Samples.SCALARS.get(index).type().getCanonicalName();
    return Samples.SCALARS.get(index).isSupported() || allowsUnsupported
        ? new Expression(type, "(%s) createScalar(%d, random)".formatted(type, index))
        : createScalar(scalarCount);
  }

  private Expression createContainer(int depth) {
    Container container =
        pickOne(
            CONTAINERS.stream().filter(each -> each.isSupported() || allowsUnsupported).toList());
    Expression element = createExpression(depth);
    Expression key = createScalar(Samples.KEY_SCALAR_COUNT);
    Function<String, String> expand =
        template ->
            template
                .replace("$E", element.type())
                .replace("$K", key.type())
                .replace("$e", toSupplier(element))
                .replace("$k", toSupplier(key));
    return new Expression(expand.apply(container.type()), expand.apply(container.value()));
  }

  private Expression declareType(int depth) {
    String name = "Type" + typeCount++;
    switch (random.nextInt(4)) {
      case 0 -> declareSealed(name, depth);
      case 1 -> declareClass(name, "", depth);
      default -> declareRecord(name, "", depth);
    }
    return new Expression(name, name + ".create(random)");
  }

  private void declareSealed(String name, int depth) {
    declareRecord(name + "A", "implements " + name, depth);
    declareClass(name + "B", "implements " + name, depth);
    declarations.append(
        "public sealed interface # { static # create(Random random) { return random.nextBoolean() ? #A.create(random) : #B.create(random); } }\n"
            .replace("#", name));
  }

  private void declareRecord(String name, String supertypes, int depth) {
    List<Expression> fields = createFields(depth);
    String components =
        IntStream.range(0, fields.size())
            .mapToObj(
                index -> pickFieldAnnotation() + " " + fields.get(index).type() + " field" + index)
            .collect(joining(", "));
    declarations.append(
        "%s public record #(%s) %s { public static # create(Random random) { return new #(%s); } }\n"
            .replace("#", name)
            .formatted(
                pickOne(CLASS_ANNOTATIONS),
                components,
                supertypes,
                fields.stream().map(Expression::value).collect(joining(", "))));
  }

  /** Some fields have initial values, and some have accessors that a codec must not call. */
  private void declareClass(String name, String supertypes, int depth) {
    StringBuilder members = new StringBuilder();
    StringBuilder assignments = new StringBuilder();
    List<Expression> fields = createFields(depth);
    for (int index = 0; index < fields.size(); index++) {
      Expression field = fields.get(index);
      members.append(
          "%s %s %s field%d%s;\n"
              .formatted(
                  pickFieldAnnotation(),
                  pickOne(List.of("private", "protected", "", "public")),
                  field.type(),
                  index,
                  random.nextBoolean()
                      ? " = create%d(new Random(%d))".formatted(index, random.nextInt())
                      : ""));
      members.append(
          "static %s create%d(Random random) { return %s; }\n"
              .formatted(field.type(), index, field.value()));
      if (random.nextBoolean()) {
        members.append(
            "public %1$s getField%2$d() { return create%2$d(new Random(0)); } public void setField%2$d(%1$s value) {}\n"
                .formatted(field.type(), index));
      }
      assignments.append("value.field%1$d = create%1$d(random);".formatted(index));
    }
    String runtimeClass = allowsUnsupported && random.nextInt(6) == 0 ? "#.Subclass" : "#";
    declarations.append(
        "%s public static %s class # %s { static class Subclass extends # { int extra = 1; } %s public static # create(Random random) { # value = new %s(); %s return value; } }\n"
            .formatted(
                pickOne(CLASS_ANNOTATIONS),
                supertypes.isEmpty() ? "" : "non-sealed",
                supertypes,
                members,
                runtimeClass,
                assignments)
            .replace("#", name));
  }

  private List<Expression> createFields(int depth) {
    return IntStream.range(0, random.nextInt(5)).mapToObj(index -> createField(depth)).toList();
  }

  private Expression createField(int depth) {
    Expression field = createExpression(depth);
    for (Samples.Scalar scalar : Samples.SCALARS) {
      Class<?> unboxed = MethodType.methodType(scalar.type()).unwrap().returnType();
      if (unboxed.isPrimitive()
          && scalar.type().getName().equals(field.type())
          && random.nextBoolean()) {
        return new Expression(unboxed.getName(), field.value());
      }
    }
    return new Expression(field.type(), "createOrNull(random, " + toSupplier(field) + ")");
  }

  private String pickFieldAnnotation() {
    return allowsUnsupported && random.nextInt(8) == 0 ? pickOne(LOSSY_FIELD_ANNOTATIONS) : "";
  }

  private <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String toSupplier(Expression expression) {
    return "((Supplier<%s>) () -> %s)".formatted(expression.type(), expression.value());
  }

  private static Container createCollection(boolean isSupported, String type, String empty) {
    return new Container(isSupported, type, "fillCollection(random, " + empty + ", $e)");
  }

  private static Container createMap(boolean isSupported, String type, String empty) {
    return new Container(isSupported, type + "<$K, $E>", "fillMap(random, " + empty + ", $k, $e)");
  }
}
