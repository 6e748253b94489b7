package dev.dockslip.api.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What {@link ClassAnalysis} leaves to be checked for each instance of one class. */
final class ClassProof implements Proof {
  private static final Proof NON_NULL = (value, traversal) -> value != null;
  private static final MethodType COVERS =
      MethodType.methodType(boolean.class, Object.class, Traversal.class);

  /** Applies the proofs of the fields to an instance. */
  private final MethodHandle fieldProofs;

  private final boolean hasIdentity;
  private final boolean hasUnstoredField;
  private final boolean hasCustomEquality;
  private final boolean mayHaveConstants;
  private final @Nullable Predicate<Object> constructorCheck;

  ClassProof(ClassShape shape, Usage usage, TypeAnalysis types) {
    Class<?> type = shape.type();
    fieldProofs = composeFieldProofs(shape, types);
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
    try {
      if (!(boolean) fieldProofs.invokeExact(value, traversal)) {
        return false;
      }
    } catch (Throwable throwable) {
      throw Handles.toUnchecked(throwable);
    }
    traversal.leaveValue(value);
    return constructorCheck == null || constructorCheck.test(value);
  }

  @SuppressWarnings("ReferenceEquality")
  private static MethodHandle composeFieldProofs(ClassShape shape, TypeAnalysis types) {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    List<MethodHandle> tests = new ArrayList<>();
    try {
      MethodHandle covers = lookup.findVirtual(Proof.class, "covers", COVERS);
      for (ClassShape.Property property : shape.properties()) {
        MethodHandle getter =
            lookup.unreflectGetter(property.field()).asType(MethodType.genericMethodType(1));
        for (Proof proof :
            List.of(
                property.losesNull() ? NON_NULL : ALL_VALUES, types.getProof(property.type()))) {
          if (proof != ALL_VALUES) {
            tests.add(MethodHandles.filterArguments(covers.bindTo(proof), 0, getter));
          }
        }
      }
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(
          "the fields of " + shape.type() + " are not accessible", exception);
    }
    return Handles.composeConjunction(tests, COVERS);
  }
}
