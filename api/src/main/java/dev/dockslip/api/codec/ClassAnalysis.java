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
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.PropertyWriter;
import tools.jackson.databind.ser.bean.BeanSerializerBase;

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
  private final TypeAnalysis types;

  ClassAnalysis(ObjectMapper mapper, Usage usage, TypeAnalysis types) {
    writing = mapper._serializationContext();
    reading = mapper._deserializationContext();
    this.usage = usage;
    this.types = types;
  }

  /** Returns the proof for instances of {@code runtimeClass} where {@code declared} is expected. */
  Proof analyzeClass(JavaType declared, Class<?> runtimeClass) {
    try {
      JavaType type = writing.constructSpecializedType(declared, runtimeClass);
      if (!hasPlainAnnotations(writing.introspectClassAnnotations(declared))
          || !hasPlainAnnotations(writing.introspectClassAnnotations(type))
          || !restoresClass(declared, runtimeClass)) {
        return Proof.NO_VALUES;
      }
      if (runtimeClass.isEnum()) {
        return types.getProof(type);
      }
      return Classes.hasOnlyOwnFields(runtimeClass)
              && writing.findValueSerializer(type) instanceof BeanSerializerBase serializer
              && reading.findContextualValueDeserializer(type, null)
                  instanceof BeanDeserializer deserializer
          ? analyzeProperties(runtimeClass, serializer, deserializer)
          : Proof.NO_VALUES;
    } catch (JacksonException | IllegalArgumentException unsupportedClass) {
      return Proof.NO_VALUES;
    }
  }

  private boolean restoresClass(JavaType declared, Class<?> runtimeClass) {
    TypeSerializer typeWriter = writing.findTypeSerializer(declared);
    TypeDeserializer typeReader = reading.findTypeDeserializer(declared);
    if (typeWriter == null || typeReader == null) {
      return typeWriter == null && typeReader == null && declared.hasRawClass(runtimeClass);
    }
    String id = typeWriter.getTypeIdResolver().idFromValueAndType(writing, null, runtimeClass);
    JavaType restored = id == null ? null : typeReader.getTypeIdResolver().typeFromId(reading, id);
    return restored != null && restored.hasRawClass(runtimeClass);
  }

  private Proof analyzeProperties(
      Class<?> type, BeanSerializerBase serializer, BeanDeserializer deserializer) {
    ValueInstantiator instantiator = deserializer.getValueInstantiator();
    if (instantiator.canCreateUsingDelegate()
        || deserializer.hasAnySetter()
        || (!type.isRecord() && instantiator.canCreateFromObjectWith())) {
      return Proof.NO_VALUES;
    }
    Object blank = type.isRecord() ? null : instantiator.createUsingDefault(reading);
    Set<Field> unwritten = new HashSet<>(Classes.getStoredFields(type));
    List<ClassProof.FieldProof> fieldProofs = new ArrayList<>();
    for (PropertyWriter property : (Iterable<PropertyWriter>) serializer::properties) {
      if (property.getClass() != BeanPropertyWriter.class) {
        return Proof.NO_VALUES;
      }
      SettableBeanProperty target =
          deserializer.findProperty(PropertyName.construct(property.getName()));
      if (property.getMember().getMember() instanceof Field field
          && target != null
          && assignsField(target, field)
          && hasPlainAnnotations(property.getMember())
          && hasPlainAnnotations(target.getMember())) {
        unwritten.remove(field);
        fieldProofs.add(createFieldProof(field, (BeanPropertyWriter) property, blank));
      } else if (target != null || usage == Usage.STATE) {
        // Otherwise the property is derived, and reading ignores it.
        return Proof.NO_VALUES;
      }
      if (isAlias(property.getName(), deserializer)) {
        return Proof.NO_VALUES;
      }
    }
    return unwritten.isEmpty() ? new ClassProof(type, usage, fieldProofs) : Proof.NO_VALUES;
  }

  /** An omitted null fails if it is required, or decodes to the field's value in {@code blank}. */
  private ClassProof.FieldProof createFieldProof(
      Field field, BeanPropertyWriter property, @Nullable Object blank) {
    Proof proof = types.getProof(property.getType());
    boolean losesNull =
        property.willSuppressNulls()
            && !field.getType().isPrimitive()
            && (property.isRequired()
                || (blank != null && Classes.readField(field, blank) != null));
    return new ClassProof.FieldProof(
        field,
        losesNull ? (value, traversal) -> value != null && proof.covers(value, traversal) : proof);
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
