package dev.dockslip.api.dialect;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRootName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Reads an absent property from an unknown one whose name differs only in case and separators, or
 * is that of its field. That needs buffering, so a first decoding only detects such names.
 */
public final class NameSpellings extends ValueDeserializerModifier {
  /**
   * @param booleanVariants by property, its normalized name with the prefix "is" added or removed
   * @param rootName that of the one property which may wrap the object
   */
  private record Names(
      Map<String, Set<String>> propertiesBySpelling,
      Map<String, String> booleanVariants,
      Set<String> ignoredNames,
      @Nullable String rootName) {}

  private static final long serialVersionUID = 1;

  /** By class, the normalized names that any of its deserializers has a property for. */
  private static final ClassValue<Set<String>> KNOWN_NAMES =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          return ConcurrentHashMap.newKeySet();
        }
      };

  private final boolean renamesProperties;

  /** Without {@code renamesProperties}, it only prepares for {@link #createDetector}. */
  public NameSpellings(boolean renamesProperties) {
    this.renamesProperties = renamesProperties;
  }

  /**
   * Returns whether the unknown {@code name} might be renamed, once {@code type} has a
   * deserializer.
   */
  public static boolean isPossibleSpelling(Class<?> type, String name) {
    return KNOWN_NAMES.get(type).contains(normalizeName(name));
  }

  /** Returns a handler that runs {@code listener} if it skips a name that might be renamed. */
  public static DeserializationProblemHandler createDetector(Runnable listener) {
    return new DeserializationProblemHandler() {
      @Override
      public boolean handleUnknownProperty(
          DeserializationContext context,
          JsonParser parser,
          ValueDeserializer<?> deserializer,
          Object beanOrClass,
          String name) {
        if (isPossibleSpelling(deserializer.handledType(), name)) {
          listener.run();
        }
        return false;
      }
    };
  }

  /**
   * Returns {@code name} in lower case, without the separators between its words. Those at its ends
   * or between digits stay, as in {@code _id}, {@code A-} and {@code 1-2}.
   */
  static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder(name.length());
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      boolean isSeparator =
          (character == '_' || character == '-' || character == ' ')
              && index > 0
              && index < name.length() - 1
              && !(Character.isDigit(name.charAt(index - 1))
                  && Character.isDigit(name.charAt(index + 1)));
      if (!isSeparator) {
        normalized.append(Character.toLowerCase(character));
      }
    }
    return normalized.toString();
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueDeserializer<?> deserializer) {
    BeanDeserializerBase bean = findBean(deserializer);
    if (bean == null || bean.hasAnySetter()) {
      return deserializer;
    }
    Map<String, Set<String>> propertiesBySpelling = new HashMap<>();
    Map<String, String> booleanVariants = new HashMap<>();
    for (BeanPropertyDefinition property : description.get().findProperties()) {
      Set<String> spellings = new HashSet<>(Set.of(property.getName()));
      // Earlier releases ignored other libraries' names, and wrote that of the field.
      JsonProperty declared =
          property.getPrimaryMember() == null
              ? null
              : property.getPrimaryMember().getAnnotation(JsonProperty.class);
      if (declared == null || declared.value().isEmpty()) {
        spellings.add(property.getInternalName());
        spellings.add(property.hasField() ? property.getField().getName() : property.getName());
      }
      if (property.getRawPrimaryType() == boolean.class
          || property.getRawPrimaryType() == Boolean.class) {
        String variant =
            property.getName().matches("is[\\p{Lu}_].*")
                ? property.getName().replaceFirst("is_?", "")
                : "is" + property.getName();
        if (spellings.stream()
            .map(NameSpellings::normalizeName)
            .noneMatch(normalizeName(variant)::equals)) {
          spellings.add(variant);
          booleanVariants.put(property.getName(), normalizeName(variant));
        }
      }
      // Earlier releases wrote the mangled name of a Kotlin getter.
      for (AnnotatedMethod method : description.getClassInfo().memberMethods()) {
        if (method.getName().matches("(?i)get\\Q" + property.getInternalName() + "\\E-.+")) {
          spellings.add(method.getName().substring("get".length()));
        }
      }
      for (String spelling : spellings) {
        propertiesBySpelling
            .computeIfAbsent(normalizeName(spelling), unused -> new HashSet<>())
            .add(property.getName());
      }
    }
    JsonRootName root = description.getClassInfo().getAnnotation(JsonRootName.class);
    KNOWN_NAMES.get(bean.handledType()).addAll(propertiesBySpelling.keySet());
    if (root != null) {
      KNOWN_NAMES.get(bean.handledType()).add(normalizeName(root.value()));
    }
    // The detector does not see the unknown properties of such a class.
    boolean hasUnwrappedProperty =
        description.get().findProperties().stream()
            .map(BeanPropertyDefinition::getPrimaryMember)
            .anyMatch(member -> member != null && member.hasAnnotation(JsonUnwrapped.class));
    return renamesProperties || hasUnwrappedProperty
        ? new Deserializer(
            deserializer,
            new Names(
                propertiesBySpelling,
                booleanVariants,
                description.get().getIgnoredPropertyNames(),
                root == null ? null : root.value()))
        : deserializer;
  }

  /** Returns whether {@code name} only seems to prefix {@code property}, as issued does sued. */
  private static boolean isAnotherWord(String name, String property) {
    return name.equalsIgnoreCase("is" + property) && !name.matches("[iI]s\\p{Lu}.*");
  }

  static @Nullable BeanDeserializerBase findBean(ValueDeserializer<?> deserializer) {
    if (deserializer instanceof DelegatingDeserializer) {
      return findBean(deserializer.getDelegatee());
    }
    return deserializer instanceof BeanDeserializerBase bean ? bean : null;
  }

  private static final class Deserializer extends DelegatingDeserializer {
    private final Names names;

    Deserializer(ValueDeserializer<?> delegate, Names names) {
      super(delegate);
      this.names = names;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new Deserializer(delegate, names);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      return super.deserialize(renameProperties(parser, context), context);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context, Object target) {
      return super.deserialize(renameProperties(parser, context), context, target);
    }

    private JsonParser renameProperties(JsonParser parser, DeserializationContext context) {
      BeanDeserializerBase bean = findBean(_delegatee);
      BufferedObject object = bean == null ? null : BufferedObject.readObject(parser, context);
      if (bean == null || object == null) {
        return parser;
      }
      Set<String> unknownNames = new HashSet<>(object.getNames());
      unknownNames.removeAll(names.ignoredNames);
      Set<String> absentNames = new HashSet<>();
      bean.collectAllPropertyNamesTo(absentNames);
      unknownNames.removeAll(absentNames);
      absentNames.removeAll(object.getNames());
      for (SettableBeanProperty property : (Iterable<SettableBeanProperty>) bean::properties) {
        for (PropertyName alias : property.findAliases(context.getConfig())) {
          unknownNames.remove(alias.getSimpleName());
          absentNames.remove(alias.getSimpleName());
        }
        if (object.hasProperty(property, context.getConfig())) {
          absentNames.remove(property.getName());
        }
      }
      if (object.getNames().size() == 1
          && unknownNames.contains(names.rootName)
          && object.hasValue(JsonToken.START_OBJECT)) {
        JsonParser content = object.createParser(context);
        content.nextValue();
        return renameProperties(content, context);
      }
      Map<String, Set<String>> propertiesBySpelling = new HashMap<>(names.propertiesBySpelling);
      absentNames.forEach(
          name -> propertiesBySpelling.putIfAbsent(normalizeName(name), Set.of(name)));
      Map<String, String> newNames = new HashMap<>();
      Map<String, String> namesByTarget = new HashMap<>();
      for (String name : unknownNames) {
        for (String target : propertiesBySpelling.getOrDefault(normalizeName(name), Set.of())) {
          if (!absentNames.contains(target) || isAnotherWord(name, target)) {
            continue;
          }
          // Next to isInsured, "insured" may as well name a person or an amount.
          if (normalizeName(name).equals(names.booleanVariants.get(target))
              && !ScalarSpellings.isBoolean(object.getValue(name, context))
              && !ScalarSpellings.isMisspelledBoolean(object.getValue(name, context))) {
            continue;
          }
          String earlierName = namesByTarget.putIfAbsent(target, name);
          if (earlierName == null
              ? newNames.put(name, target) != null
              : !object.hasEqualValues(earlierName, name, context)) {
            context.reportInputMismatch(
                this, "property \"%s\" is absent, and its other spellings are ambiguous", target);
          }
        }
      }
      return object.createParser(context, newNames);
    }
  }
}
