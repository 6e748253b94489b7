package dev.dockslip.api.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.jsontype.SubtypeResolver;
import tools.jackson.databind.jsontype.TypeIdResolver;
import tools.jackson.databind.jsontype.impl.StdSubtypeResolver;

/**
 * Makes a simple name that several subtypes share undecodable. Jackson would select the last one.
 */
final class UniqueSubtypeResolver extends StdSubtypeResolver {
  private static final long serialVersionUID = 1;

  @Override
  public SubtypeResolver snapshot() {
    return new UniqueSubtypeResolver();
  }

  /** Such subtypes get their class names as ids, so that the simple name is unknown. */
  @Override
  public Collection<NamedType> collectAndResolveSubtypesByTypeId(
      MapperConfig<?> config, AnnotatedClass baseType) {
    Collection<NamedType> subtypes = super.collectAndResolveSubtypesByTypeId(config, baseType);
    JsonTypeInfo.Value info =
        config.getAnnotationIntrospector().findPolymorphicTypeInfo(config, baseType);
    if (info == null || info.getIdType() != JsonTypeInfo.Id.SIMPLE_NAME) {
      return subtypes;
    }
    Map<String, Set<Class<?>>> classesById = groupClassesById(config, baseType);
    return subtypes.stream()
        .map(
            subtype ->
                classesById.getOrDefault(getTypeId(subtype), Set.of()).size() > 1
                    ? new NamedType(subtype.getType(), subtype.getType().getName())
                    : subtype)
        .toList();
  }

  /** Returns a handler that names the classes and the remedy if a shared name is read. */
  DeserializationProblemHandler createProblemHandler() {
    return new DeserializationProblemHandler() {
      @Override
      public @Nullable JavaType handleUnknownTypeId(
          DeserializationContext context,
          JavaType baseType,
          String id,
          TypeIdResolver resolver,
          String failureMessage) {
        Set<Class<?>> classes =
            groupClassesById(context.getConfig(), context.introspectClassAnnotations(baseType))
                .getOrDefault(id, Set.of());
        if (classes.size() > 1) {
          throw context.invalidTypeIdException(
              baseType,
              id,
              "the classes %s share that name; give another one with @JsonTypeName to those that were not stored under it"
                  .formatted(classes.stream().map(Class::getName).sorted().toList()));
        }
        return null;
      }
    };
  }

  private Map<String, Set<Class<?>>> groupClassesById(
      MapperConfig<?> config, AnnotatedClass baseType) {
    Map<String, Set<Class<?>>> classesById = new HashMap<>();
    for (NamedType subtype : collectAndResolveSubtypesByClass(config, baseType)) {
      if (!Modifier.isAbstract(subtype.getType().getModifiers())) {
        classesById
            .computeIfAbsent(getTypeId(subtype), id -> new HashSet<>())
            .add(subtype.getType());
      }
    }
    return classesById;
  }

  private static String getTypeId(NamedType subtype) {
    return subtype.hasName() ? subtype.getName() : subtype.getType().getSimpleName();
  }
}
