package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonClassDescription;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.dockslip.api.dialect.AbsentProperties;
import dev.dockslip.api.dialect.ForeignAnnotations;
import dev.dockslip.api.dialect.NameSpellings;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.PropertyWriter;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.ser.jdk.EnumSerializer;

/**
 * Checks that Jackson's serializer writes each field of a class or record, and that its
 * deserializer puts each back, with none of the application's conversions in between.
 */
final class ClassAnalysis {
  /** The annotations that cannot change a value, or whose effect this class examines. */
  private static final Set<Class<?>> UNDERSTOOD_ANNOTATIONS =
      Set.of(
          JacksonAnnotationsInside.class,
          JsonAlias.class,
          JsonAutoDetect.class,
          JsonClassDescription.class,
          JsonNaming.class,
          JsonPropertyDescription.class,
          JsonPropertyOrder.class,
          JsonSubTypes.class,
          JsonTypeName.class);

  private final SerializationContext writing;
  private final DeserializationContext reading;
  private final Usage usage;

  ClassAnalysis(ObjectMapper mapper, Usage usage) {
    writing = mapper._serializationContext();
    reading = mapper._deserializationContext();
    this.usage = usage;
  }

  /** Analyzes the instances of {@code runtimeClass} where {@code declared} is expected. */
  Optional<ClassShape> findShape(JavaType declared, Class<?> runtimeClass) {
    try {
      JavaType type = writing.constructSpecializedType(declared, runtimeClass);
      return restoresClass(declared, runtimeClass)
              && Classes.hasOnlyOwnFields(runtimeClass)
              && writing.findValueSerializer(type) instanceof BeanSerializerBase serializer
              && removeTransparentWrappers(reading.findContextualValueDeserializer(type, null))
                  instanceof BeanDeserializer deserializer
          ? analyzeProperties(runtimeClass, serializer, deserializer)
          : Optional.empty();
    } catch (JacksonException | IllegalArgumentException unsupportedClass) {
      return Optional.empty();
    }
  }

  /**
   * Like {@link #findShape}, if the shape also describes how any other JSON is read and all that is
   * written: the class has no derived or write-only property, no constants and no declared
   * defaults.
   */
  Optional<ClassShape> findPlainShape(JavaType declared, Class<?> runtimeClass) {
    return findShape(declared, runtimeClass)
        .filter(
            shape -> {
              JavaType type = writing.constructSpecializedType(declared, runtimeClass);
              int propertyCount = shape.properties().size();
              return reading.findContextualValueDeserializer(type, null)
                      instanceof BeanDeserializer deserializer
                  && deserializer.getPropertyCount() == propertyCount
                  && writing.findValueSerializer(type) instanceof BeanSerializerBase serializer
                  && serializer.propertyCount() == propertyCount
                  && shape.properties().stream()
                      .map(ClassShape.Property::field)
                      .noneMatch(ForeignAnnotations::hasPropertyAnnotation);
            });
  }

  boolean hasPlainEnumSerializer(Class<?> type) {
    return EnumSerializer.class.isInstance(writing.findValueSerializer(type))
        && hasPlainAnnotations(writing.introspectClassAnnotations(type));
  }

  /** Returns the classes that a type id in the JSON of {@code declared} is known to name. */
  List<Class<?>> listSubtypes(JavaType declared) {
    return reading
        .getConfig()
        .getSubtypeResolver()
        .collectAndResolveSubtypesByClass(
            reading.getConfig(), reading.introspectClassAnnotations(declared))
        .stream()
        .<Class<?>>map(NamedType::getType)
        .toList();
  }

  /** Returns whether an instance of {@code runtimeClass} decodes to that class. */
  boolean restoresClass(JavaType declared, Class<?> runtimeClass) {
    try {
      return hasPlainAnnotations(writing.introspectClassAnnotations(declared))
          && hasPlainAnnotations(writing.introspectClassAnnotations(runtimeClass))
          && findTypeId(declared, runtimeClass)
              .flatMap(id -> findClass(declared, id))
              .equals(Optional.of(runtimeClass));
    } catch (JacksonException | IllegalArgumentException unsupportedClass) {
      return false;
    }
  }

  boolean isPolymorphic(JavaType declared) {
    return writing.findTypeSerializer(declared) != null;
  }

  /** Returns null unless the JSON of {@code declared} starts with a property for its type id. */
  @Nullable String findTypeProperty(JavaType declared) {
    TypeSerializer types = writing.findTypeSerializer(declared);
    return (types != null && types.getTypeInclusion() == JsonTypeInfo.As.PROPERTY)
        ? types.getPropertyName()
        : null;
  }

  /** The id is the empty string unless {@code declared} is polymorphic. */
  Optional<String> findTypeId(JavaType declared, Class<?> runtimeClass) {
    TypeSerializer types = writing.findTypeSerializer(declared);
    return Optional.ofNullable(
        types == null
            ? ""
            : types.getTypeIdResolver().idFromValueAndType(writing, null, runtimeClass));
  }

  /** The inverse of {@link #findTypeId}. */
  Optional<Class<?>> findClass(JavaType declared, String id) {
    TypeDeserializer types = reading.findTypeDeserializer(declared);
    Optional<JavaType> type =
        types == null
            ? Optional.of(declared).filter(unused -> id.isEmpty())
            : Optional.ofNullable(types.getTypeIdResolver().typeFromId(reading, id));
    return type.map(JavaType::getRawClass);
  }

  /** These wrappers change nothing in what an unchanged class has written and its proof covers. */
  private static ValueDeserializer<?> removeTransparentWrappers(ValueDeserializer<?> deserializer) {
    return deserializer instanceof DerivedProperties.CheckingDeserializer
            || deserializer instanceof Constants.Deserializer
            || AbsentProperties.isTransparent(deserializer)
        ? removeTransparentWrappers(deserializer.getDelegatee())
        : deserializer;
  }

  private Optional<ClassShape> analyzeProperties(
      Class<?> type, BeanSerializerBase serializer, BeanDeserializer deserializer) {
    ValueInstantiator instantiator = deserializer.getValueInstantiator();
    if (instantiator.canCreateUsingDelegate()
        || deserializer.hasAnySetter()
        || (!type.isRecord() && instantiator.canCreateFromObjectWith())) {
      return Optional.empty();
    }
    Supplier<Object> factory = () -> instantiator.createUsingDefault(reading);
    Object blank = type.isRecord() ? null : factory.get();
    Set<Field> unwritten = new HashSet<>(Classes.getStoredFields(type));
    List<ClassShape.Property> properties = new ArrayList<>();
    boolean hasDerivedSpelling = false;
    for (PropertyWriter property : (Iterable<PropertyWriter>) serializer::properties) {
      if (property.getClass() != BeanPropertyWriter.class
          || isAlias(property.getName(), deserializer)) {
        return Optional.empty();
      }
      SettableBeanProperty target =
          deserializer.findProperty(PropertyName.construct(property.getName()));
      if (property.getMember().getMember() instanceof Field field
          && target != null
          && assignsField(target, field)
          && hasPlainAnnotations(property.getMember())
          && hasPlainAnnotations(target.getMember())) {
        unwritten.remove(field);
        properties.add(describeProperty(field, (BeanPropertyWriter) property, target, blank));
      } else if (target != null || usage == Usage.STATE) {
        return Optional.empty();
      } else {
        // Reading ignores a derived property, unless it spells the name of an absent one.
        hasDerivedSpelling |= NameSpellings.isPossibleSpelling(type, property.getName());
      }
    }
    return unwritten.isEmpty()
            && !(hasDerivedSpelling && properties.stream().anyMatch(ClassShape.Property::omitsNull))
        ? Optional.of(new ClassShape(type, properties, factory))
        : Optional.empty();
  }

  /** An omitted null fails if it is required, or decodes to the field's value in {@code blank}. */
  private static ClassShape.Property describeProperty(
      Field field,
      BeanPropertyWriter property,
      SettableBeanProperty target,
      @Nullable Object blank) {
    field.setAccessible(true);
    boolean omitsNull = property.willSuppressNulls() && !field.getType().isPrimitive();
    boolean needsNull =
        property.isRequired() || (blank != null && Classes.readField(field, blank) != null);
    return new ClassShape.Property(
        property.getName(), field, property.getType(), target, omitsNull, omitsNull && needsNull);
  }

  /** Returns whether a property other than the one of that name reads {@code name}. */
  private boolean isAlias(String name, BeanDeserializer deserializer) {
    for (SettableBeanProperty target : (Iterable<SettableBeanProperty>) deserializer::properties) {
      if (!target.getName().equals(name)
          && target.findAliases(reading.getConfig()).contains(PropertyName.construct(name))) {
        return true;
      }
    }
    return false;
  }

  private static boolean assignsField(SettableBeanProperty target, Field field) {
    Class<?> owner = field.getDeclaringClass();
    return target.getMember() instanceof AnnotatedParameter parameter
        ? owner.isRecord()
            && parameter.getMember().equals(RecordConstructors.findCanonical(owner))
            && owner.getRecordComponents()[parameter.getIndex()].getName().equals(field.getName())
        : field.equals(target.getMember().getMember());
  }

  private static boolean hasPlainAnnotations(Annotated element) {
    boolean isClass = element.getAnnotated() instanceof Class;
    return element
        .annotations()
        .filter(
            annotation -> annotation.annotationType().isAnnotationPresent(JacksonAnnotation.class))
        .allMatch(annotation -> isPlain(annotation, isClass));
  }

  private static boolean isPlain(Annotation annotation, boolean isOnClass) {
    if (annotation instanceof JsonInclude include) {
      return include.content() == JsonInclude.Include.ALWAYS
          && (include.value() == JsonInclude.Include.ALWAYS
              || include.value() == JsonInclude.Include.NON_NULL);
    } else if (annotation instanceof JsonTypeInfo info) {
      return isOnClass
          && !info.visible()
          && info.use() != JsonTypeInfo.Id.DEDUCTION
          && info.include() != JsonTypeInfo.As.EXISTING_PROPERTY
          && info.include() != JsonTypeInfo.As.EXTERNAL_PROPERTY;
    } else if (annotation instanceof JsonIgnoreProperties ignored) {
      return isOnClass && !ignored.allowGetters();
    } else if (annotation instanceof JsonProperty property) {
      return property.access() == JsonProperty.Access.AUTO;
    }
    return UNDERSTOOD_ANNOTATIONS.contains(annotation.annotationType());
  }
}
