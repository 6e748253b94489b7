package dev.dockslip.api.codec;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import dev.dockslip.api.codec.Layout.MismatchException;
import dev.dockslip.api.dialect.NameSpellings;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.Named;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.deser.SettableBeanProperty;

/** Reads the properties of one class or record, in any order. See {@link DirectReader}. */
final class DirectObjectReader {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  /** One spelling of a property. */
  private static final class Property {
    /** That of a record's component, or of a class's property. */
    final int index;

    final DirectReader reader;
    final PlainPropertyScanner.Token name;

    /** {@link Kind#JSON} if no value is plain. */
    final Kind kind;

    /** What has last followed this one. It is only a prediction, so threads share it unlocked. */
    Property successor = this;

    Property(int index, String name, DirectReader reader) {
      this.index = index;
      this.reader = reader;
      this.name = PlainPropertyScanner.Token.ofName(name);
      kind = reader instanceof DirectScalarReader scalar ? scalar.getKind() : Kind.JSON;
    }

    /** Even a write of the same value would invalidate the cache line on other cores. */
    @SuppressWarnings("ReferenceEquality")
    void setSuccessor(Property next) {
      if (successor != next) {
        successor = next;
      }
    }
  }

  private final Class<?> type;
  private final @Nullable String typeProperty;
  private final PropertyNameMatcher matcher;

  /** By the index of a name or an alias in {@link #matcher}. */
  private final Property[] properties;

  /** Precedes the first property, and is never read itself. */
  private final Property start = new Property(-1, "", parser -> null);

  /** One bit per {@link Property#index}. */
  private final long requiredMask;

  private final @Nullable Object[] absentValues;

  /** Takes the values, and the mask of those that are present. */
  private final MethodHandle factory;

  private DirectObjectReader(
      ClassShape shape,
      @Nullable String typeProperty,
      List<DirectReader> readers,
      DeserializationContext context) {
    type = shape.type();
    this.typeProperty = typeProperty;
    absentValues = new Object[readers.size()];
    List<Named> names = new ArrayList<>();
    List<Property> matches = new ArrayList<>();
    long required = 0;
    for (int position = 0; position < readers.size(); position++) {
      SettableBeanProperty target = shape.properties().get(position).target();
      int index = type.isRecord() ? target.getCreatorIndex() : position;
      List<PropertyName> spellings = new ArrayList<>(target.findAliases(context.getConfig()));
      spellings.add(target.getFullName());
      for (PropertyName spelling : spellings.stream().distinct().toList()) {
        names.add(Named.fromString(spelling.getSimpleName()));
        matches.add(new Property(index, spelling.getSimpleName(), readers.get(position)));
      }
      required |= target.isRequired() ? 1L << index : 0;
      if (type.isRecord()) {
        absentValues[index] = target.getNullValueProvider().getAbsentValue(context);
      }
    }
    if (names.stream().map(Named::getName).distinct().count() < names.size()
        || names.stream().anyMatch(name -> name.getName().equals(typeProperty))) {
      throw new MismatchException();
    }
    matcher = context.tokenStreamFactory().constructNameMatcher(names, false);
    properties = matches.toArray(Property[]::new);
    requiredMask = required;
    try {
      factory = type.isRecord() ? composeRecordFactory(type) : composeClassFactory(shape);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("the members of " + type + " are not accessible", exception);
    }
  }

  /** Returns null if a property has no reader, or if a name has two meanings. */
  static @Nullable DirectObjectReader tryCreate(
      ClassShape shape,
      @Nullable String typeProperty,
      DirectReaders readers,
      Set<Class<?>> enclosingClasses) {
    List<DirectReader> propertyReaders = new ArrayList<>();
    for (ClassShape.Property property : shape.properties()) {
      SettableBeanProperty target = property.target();
      DirectReader reader = readers.findReader(target.getType(), target, enclosingClasses);
      if (reader == null || propertyReaders.size() == Long.SIZE) {
        return null;
      }
      propertyReaders.add(reader);
    }
    try {
      return new DirectObjectReader(shape, typeProperty, propertyReaders, readers.createContext());
    } catch (MismatchException ambiguousName) {
      return null;
    }
  }

  /** Reads the rest of the object that {@code parser} is in, which is past any type id. */
  Object readProperties(ReusableParser parser) {
    @Nullable Object[] values = absentValues.clone();
    long presentMask = 0;
    Property previous = start;
    while (true) {
      Property property = previous.successor;
      Object value =
          property.kind == Kind.JSON ? null : parser.tryReadProperty(property.name, property.kind);
      if (value == null) {
        property = findNextProperty(parser);
        if (property == null) {
          break;
        }
        previous.setSuccessor(property);
        parser.nextToken();
        value = property.reader.readValue(parser);
      }
      if ((presentMask & (1L << property.index)) != 0) {
        throw new MismatchException();
      }
      presentMask |= 1L << property.index;
      values[property.index] = value;
      previous = property;
    }
    if ((presentMask & requiredMask) != requiredMask) {
      throw new MismatchException();
    }
    try {
      return (Object) factory.invokeExact(values, presentMask);
    } catch (Throwable throwable) {
      throw Handles.toUnchecked(throwable);
    }
  }

  /** Consumes the next known name, or returns null at the end of the object. */
  private @Nullable Property findNextProperty(JsonParser parser) {
    for (int match = parser.nextNameMatch(matcher);
        match != PropertyNameMatcher.MATCH_END_OBJECT;
        match = parser.nextNameMatch(matcher)) {
      if (match >= 0) {
        return properties[match];
      }
      skipProperty(parser);
    }
    return null;
  }

  private void skipProperty(JsonParser parser) {
    String name = requireNonNull(parser.currentName());
    if (name.equals(typeProperty) || NameSpellings.isPossibleSpelling(type, name)) {
      throw new MismatchException();
    }
    parser.nextToken();
    parser.skipChildren();
  }

  /** Returns {@code (values, mask) -> new R(values[0], values[1])}. */
  private static MethodHandle composeRecordFactory(Class<?> type)
      throws ReflectiveOperationException {
    Constructor<?> constructor = RecordConstructors.findCanonical(type);
    constructor.setAccessible(true);
    return MethodHandles.dropArguments(
        LOOKUP
            .unreflectConstructor(constructor)
            .asFixedArity()
            .asSpreader(Object[].class, constructor.getParameterCount())
            .asType(methodType(Object.class, Object[].class)),
        1,
        long.class);
  }

  /**
   * Returns {@code (values, mask) -> { v = new C(); if (isPresent(0, mask)) v.a = values[0]; }}.
   */
  private static MethodHandle composeClassFactory(ClassShape shape)
      throws ReflectiveOperationException {
    MethodHandle skip =
        MethodHandles.empty(methodType(void.class, Object.class, Object[].class, long.class));
    MethodHandle isPresent =
        LOOKUP.findStatic(
            DirectObjectReader.class,
            "isPresent",
            methodType(boolean.class, int.class, long.class));
    List<MethodHandle> assignments = new ArrayList<>();
    for (ClassShape.Property property : shape.properties()) {
      int index = assignments.size();
      MethodHandle assignment =
          MethodHandles.filterArguments(
              LOOKUP
                  .unreflectSetter(property.field())
                  .asType(methodType(void.class, Object.class, Object.class)),
              1,
              MethodHandles.insertArguments(
                  MethodHandles.arrayElementGetter(Object[].class), 1, index));
      assignments.add(
          MethodHandles.guardWithTest(
              MethodHandles.dropArguments(
                  MethodHandles.insertArguments(isPresent, 0, index),
                  0,
                  Object.class,
                  Object[].class),
              MethodHandles.dropArguments(assignment, 2, long.class),
              skip));
    }
    return Handles.composeInitialization(
        shape.factory(), Handles.composeSequence(assignments, skip.type()));
  }

  static boolean isPresent(int index, long presentMask) {
    return (presentMask & (1L << index)) != 0;
  }
}
