package dev.dockslip.api.codec;

import java.lang.reflect.Field;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What {@link ClassAnalysis} leaves to be checked for each instance of one class. */
final class ClassProof implements Proof {
  private record FieldProof(Field field, Proof proof) {}

  private final FieldProof[] fieldProofs;
  private final boolean hasIdentity;
  private final boolean hasUnstoredField;
  private final boolean hasCustomEquality;
  private final boolean mayHaveConstants;
  private final @Nullable Predicate<Object> constructorCheck;

  @SuppressWarnings("ReferenceEquality")
  ClassProof(ClassShape shape, Usage usage, TypeAnalysis types) {
    Class<?> type = shape.type();
    fieldProofs =
        shape.properties().stream()
            .map(property -> createFieldProof(property, types.getProof(property.type())))
            .filter(field -> field.proof != ALL_VALUES)
            .toArray(FieldProof[]::new);
    hasIdentity = usage == Usage.STATE && Classes.hasAssignableField(type);
    hasCustomEquality = Classes.hasCustomEquality(type);
    mayHaveConstants = Constants.mayHaveConstants(type);
    hasUnstoredField = !type.isRecord() && !ConstructorlessClasses.storesAllFields(type);
    constructorCheck = type.isRecord() ? RecordConstructors.createIdempotenceCheck(type) : null;
  }

  @Override
  public boolean covers(@Nullable Object value, Traversal traversal) {
    if (value == null
        || !traversal.enterValue(value)
        || (hasIdentity && !traversal.markVisited(value))) {
      return false;
    }
    // A copy has another identity and no transient fields, which a set or a constructor can
    // observe.
    if ((mayHaveConstants && Constants.findHolder(value) != null)
        || (hasCustomEquality && traversal.isWithinSet())
        || (constructorCheck == null
            && traversal.isWithinRecord()
            && (hasUnstoredField || (!hasIdentity && !traversal.markVisited(value))))) {
      traversal.requireRoundTrip();
    }
    for (FieldProof field : fieldProofs) {
      if (!field.proof.covers(Classes.readField(field.field, value), traversal)) {
        return false;
      }
    }
    traversal.leaveValue(value);
    return constructorCheck == null || constructorCheck.test(value);
  }

  private static FieldProof createFieldProof(ClassShape.Property property, Proof proof) {
    return new FieldProof(
        property.field(),
        property.losesNull()
            ? (value, traversal) -> value != null && proof.covers(value, traversal)
            : proof);
  }
}
