package dev.dockslip.api.codec;

import java.lang.reflect.Modifier;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import tools.jackson.databind.JavaType;

/** Selects classes for decoded sets and maps that iterate in the same order in every JVM. */
final class DecodedContainers {
  private static final List<Class<?>> HASHED_BY_VALUE =
      List.of(
          String.class,
          Number.class,
          Boolean.class,
          Character.class,
          UUID.class,
          TemporalAccessor.class,
          TemporalAmount.class);

  private DecodedContainers() {}

  /**
   * Returns the class to instantiate for {@code type}. A message keeps the order of hashes that
   * every JVM shares, because journaled calls may have been made in that order.
   */
  static Class<?> selectClass(JavaType type, Usage usage) {
    if (type.hasRawClass(ConcurrentMap.class) && type.getKeyType().isEnumType()) {
      return ConcurrentSkipListMap.class;
    }
    boolean isSet = type.isTypeOrSubTypeOf(Set.class);
    Class<?> linkedClass = isSet ? LinkedHashSet.class : LinkedHashMap.class;
    boolean needsLinks =
        (isSet || type.isTypeOrSubTypeOf(Map.class))
            && type.isTypeOrSuperTypeOf(linkedClass)
            && (usage == Usage.STATE
                || ContainerOrder.declaresOrder(type)
                || !hasStableHash(
                    isSet ? type.getContentType() : type.getKeyType(), new HashSet<>()));
    return needsLinks ? linkedClass : type.getRawClass();
  }

  private static boolean hasStableHash(JavaType type, Set<Class<?>> enclosingTypes) {
    Class<?> rawType = type.getRawClass();
    if (type.isEnumType() || type.isArrayType()) {
      return false;
    } else if (rawType == List.class || rawType == Set.class) {
      return hasStableHash(type.getContentType(), enclosingTypes);
    } else if (Classes.isOpaque(rawType)) {
      return type.isPrimitive()
          || (Classes.overridesEquals(rawType)
              && HASHED_BY_VALUE.stream().anyMatch(type::isTypeOrSubTypeOf));
    } else if (!hasImplicitHash(rawType) || !enclosingTypes.add(rawType)) {
      return false;
    }
    boolean isStable =
        Classes.getStoredFields(rawType).stream()
            .allMatch(
                field -> hasStableHash(Classes.resolveFieldType(type, field), enclosingTypes));
    enclosingTypes.remove(rawType);
    return isStable;
  }

  /** The compiler declares a record's {@code hashCode} final. Another one may hash a class. */
  private static boolean hasImplicitHash(Class<?> type) {
    return type.isRecord()
        && Arrays.stream(type.getDeclaredMethods())
            .anyMatch(
                method ->
                    method.getName().equals("hashCode") && Modifier.isFinal(method.getModifiers()));
  }
}
