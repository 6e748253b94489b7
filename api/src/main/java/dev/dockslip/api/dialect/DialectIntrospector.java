package dev.dockslip.api.dialect;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonPOJOBuilder;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * Shows Jackson the {@link ForeignAnnotations}, and the properties of Kotlin classes. State keeps
 * the names of its fields, under which earlier releases have stored it.
 */
public class DialectIntrospector extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  /** Kotlin appends a hash to the accessors of a property whose type is a value class. */
  private static final Pattern MANGLED_ACCESSOR = Pattern.compile("(?:get|set)(\\w+)-.+");

  private final boolean isState;
  private final boolean isReadOnly;

  /**
   * Creates the introspector of state, or of any other value.
   *
   * @param isReadOnly whether the decoded state is never stored again, so that it may be partial
   */
  public DialectIntrospector(boolean isState, boolean isReadOnly) {
    this.isReadOnly = isReadOnly;
    this.isState = isState;
  }

  @Override
  protected <A extends Annotation> @Nullable A _findAnnotation(Annotated element, Class<A> type) {
    A declared = element.getAnnotation(type);
    return declared != null || (isState && !appliesToState(element, type))
        ? declared
        : ForeignAnnotations.findAnnotation(element, type);
  }

  /** These change no stored value's meaning: an abstract class could not be stored without them. */
  private static boolean appliesToState(Annotated element, Class<?> type) {
    return type == JsonAlias.class
        || type == JsonPOJOBuilder.class
        || ((type == JsonDeserialize.class || type == JsonSerialize.class)
            && element instanceof AnnotatedClass
            && Modifier.isAbstract(element.getRawType().getModifiers())
            && !element.getRawType().isSealed());
  }

  @Override
  public JsonCreator.@Nullable Mode findCreatorAnnotation(
      MapperConfig<?> config, Annotated element) {
    return element.getAnnotated() instanceof Constructor<?> constructor
            && PrimaryConstructor.isBoundByFields(constructor, isState)
        ? JsonCreator.Mode.DISABLED
        : super.findCreatorAnnotation(config, element);
  }

  /**
   * Disregards {@code ignoreUnknown}. In state, it would drop the fields of another version.
   * Outside state, all unknown properties are ignored, but {@link NameSpellings} must see them.
   */
  @Override
  public JsonIgnoreProperties.Value findPropertyIgnoralByName(
      MapperConfig<?> config, Annotated element) {
    JsonIgnoreProperties.Value ignorals = super.findPropertyIgnoralByName(config, element);
    return isState && isReadOnly ? ignorals : ignorals.withoutIgnoreUnknown();
  }

  /** Links a field {@code isOpen} to {@code isOpen()}, and a mangled accessor to its field. */
  @Override
  public @Nullable String findImplicitPropertyName(MapperConfig<?> config, AnnotatedMember member) {
    Matcher accessor = MANGLED_ACCESSOR.matcher(member.getName());
    if (!isState && member instanceof AnnotatedField field && hasGetterName(field)) {
      return convertToPropertyName(member.getName().substring("is".length()));
    } else if (!isState && member instanceof AnnotatedMethod && accessor.matches()) {
      return convertToPropertyName(accessor.group(1));
    }
    return super.findImplicitPropertyName(config, member);
  }

  @Override
  public String[] findEnumValues(
      MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, String[] names) {
    for (int index = 0; index < constants.length; index++) {
      JsonProperty property = findOnConstant(type, constants[index], JsonProperty.class);
      names[index] = property == null ? names[index] : property.value();
    }
    return names;
  }

  /** Earlier releases ignored a foreign name, and wrote that of the constant. */
  @Override
  public void findEnumAliases(
      MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, String[][] aliases) {
    String[] ownNames = super.findEnumValues(config, type, constants, new String[constants.length]);
    String[] names = findEnumValues(config, type, constants, new String[constants.length]);
    for (int index = 0; index < constants.length; index++) {
      JsonAlias alias = findOnConstant(type, constants[index], JsonAlias.class);
      boolean isForeign = ownNames[index] == null && names[index] != null;
      aliases[index] =
          Stream.concat(
                  alias == null ? Stream.empty() : Arrays.stream(alias.value()),
                  isForeign ? Stream.of(constants[index].name()) : Stream.empty())
              .toArray(String[]::new);
    }
  }

  private <A extends Annotation> @Nullable A findOnConstant(
      AnnotatedClass type, Enum<?> constant, Class<A> annotationType) {
    for (AnnotatedField field : type.fields()) {
      if (field.getName().equals(constant.name())) {
        return _findAnnotation(field, annotationType);
      }
    }
    return null;
  }

  private static boolean hasGetterName(AnnotatedField field) {
    return !field.isPublic()
        && !field.getDeclaringClass().isRecord()
        && field.getName().matches("is\\p{Lu}\\p{Ll}.*")
        && Arrays.stream(field.getDeclaringClass().getMethods())
            .anyMatch(method -> method.getName().equals(field.getName()));
  }

  private static String convertToPropertyName(String word) {
    return Character.toLowerCase(word.charAt(0)) + word.substring(1);
  }
}
