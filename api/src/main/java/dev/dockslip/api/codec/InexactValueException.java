package dev.dockslip.api.codec;

import static java.util.stream.Collectors.joining;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.exc.InvalidDefinitionException;

/** Names the field of a value that would not survive encoding and decoding. */
final class InexactValueException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** Bounds the message for a cyclic value, whose path is as long as Jackson's nesting limit. */
  private static final int MAX_PATH_LENGTH = 32;

  InexactValueException(String path, String reason) {
    super(path + " cannot be encoded exactly: " + reason);
  }

  /** Describes a failure of Jackson on a value of {@code rootType}. */
  static InexactValueException fromFailure(
      Class<?> rootType, String reason, JacksonException failure) {
    String path =
        failure.getPath().stream()
            .limit(MAX_PATH_LENGTH)
            .map(
                step ->
                    step.getPropertyName() == null
                        ? "[" + step.getIndex() + "]"
                        : "." + step.getPropertyName())
            .collect(joining());
    if (path.isEmpty()
        && failure instanceof InvalidDefinitionException definition
        && definition.getType() != null) {
      path =
          findPath(Classes.toJavaType(rootType), definition.getType(), new HashSet<>()).orElse("");
    }
    InexactValueException exception =
        new InexactValueException(
            rootType.getSimpleName() + path, reason + ": " + failure.getOriginalMessage());
    exception.initCause(failure);
    return exception;
  }

  /** Finds a field that declares {@code target}. Jackson reports an unusable type without one. */
  private static Optional<String> findPath(JavaType type, JavaType target, Set<JavaType> visited) {
    if (!visited.add(type)) {
      return Optional.empty();
    }
    if (type.hasRawClass(target.getRawClass())) {
      return Optional.of("");
    }
    Stream<String> fieldPaths =
        Classes.getStoredFields(type.getRawClass()).stream()
            .flatMap(
                field ->
                    findPath(Classes.resolveFieldType(type, field), target, visited).stream()
                        .map(rest -> "." + field.getName() + rest));
    Stream<String> elementPaths =
        streamContainedTypes(type).flatMap(element -> findPath(element, target, visited).stream());
    return Stream.concat(fieldPaths, elementPaths).findFirst();
  }

  private static Stream<JavaType> streamContainedTypes(JavaType type) {
    if (type.isArrayType()) {
      return Stream.of(type.getContentType());
    }
    return type.getRawClass().isSealed()
        ? Stream.of(type.getRawClass().getPermittedSubclasses()).map(Classes::toJavaType)
        : type.getBindings().getTypeParameters().stream();
  }
}
