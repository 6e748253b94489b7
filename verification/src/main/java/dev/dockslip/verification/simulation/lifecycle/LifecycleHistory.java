package dev.dockslip.verification.simulation.lifecycle;

import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.checker.Violation;
import dev.dockslip.verification.simulation.kernel.Simulator;
import dev.dockslip.verification.simulation.lifecycle.Operation.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a run. Each read is checked when it completes, against every order that the
 * operations' intervals allow.
 */
final class LifecycleHistory {
  private final Simulator simulator;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();

  LifecycleHistory(Simulator simulator) {
    this.simulator = simulator;
  }

  Operation addOperation(Kind kind, String idPrefix, String keyType, @Nullable String key) {
    var operation =
        new Operation(kind, idPrefix + operations.size(), keyType, key, simulator.getNowNanos());
    operations.add(operation);
    return operation;
  }

  List<Operation> getOperations() {
    return operations;
  }

  List<Violation> getViolations() {
    return violations;
  }

  void addViolation(LifecycleCheck check, String description) {
    violations.add(
        new Violation(
            check.checkerName,
            description + ", at " + Simulator.formatTime(simulator.getNowNanos())));
  }

  /**
   * Lets the operations from {@code cutNanos} on be repeated. A restore itself repeats erasures.
   */
  void recordRestore(long cutNanos) {
    for (Operation operation : operations) {
      if (operation.kind == Kind.ERASE) {
        operation.isArchived = operation.isComplete();
      } else if (operation.endNanos >= cutNanos) {
        operation.endNanos = Operation.INCOMPLETE;
      }
    }
  }

  /** Checks the outcome {@code FAILED} of {@code event}. */
  void checkFailure(Operation event, KeyId key) {
    if (!mayBeErased(event, listOperations(key))) {
      addViolation(LifecycleCheck.KEYS_RETAINED, event + " has failed without an erasure");
    }
  }

  /**
   * Checks the state of {@code key} from a read that started at {@code startNanos}.
   *
   * @param isDrained whether all accepted events had run by then
   */
  void checkState(KeyId key, List<String> eventIds, long startNanos, boolean isDrained) {
    List<Operation> keyOperations = listOperations(key);
    List<Operation> visible =
        keyOperations.stream().filter(operation -> eventIds.contains(operation.id)).toList();
    for (Operation operation : visible) {
      findCertainRemoval(operation, keyOperations, startNanos)
          .ifPresent(
              removal ->
                  addViolation(
                      getRemovalCheck(removal),
                      "%s has %s after %s".formatted(key, operation, removal)));
      if (Collections.frequency(eventIds, operation.id) > 1) {
        addViolation(getRepetitionCheck(operation), "%s has %s twice".formatted(key, operation));
      }
    }
    for (Operation event : listRetainedEvents(key, keyOperations, startNanos)) {
      if (!visible.contains(event)) {
        addViolation(getRetentionCheck(key), "%s lacks %s".formatted(key, event));
      }
    }
    if (!eventIds.isEmpty() && eventIds.getFirst().startsWith(LifecycleApplication.BROADCAST)) {
      addViolation(
          LifecycleCheck.BROADCASTS_EXACTLY_ONCE,
          "%s has created %s".formatted(eventIds.getFirst(), key));
    }
    for (Operation broadcast : keyOperations) {
      if (broadcast.kind == Kind.BROADCAST
          && !visible.contains(broadcast)
          && mustHaveRun(broadcast, visible, isDrained)) {
        addViolation(
            LifecycleCheck.BROADCASTS_EXACTLY_ONCE,
            "%s has %s, without %s".formatted(key, eventIds, broadcast));
      }
    }
  }

  /** Checks a listing, which started at {@code startNanos}, of the type that has {@code keys}. */
  void checkListing(List<KeyId> keys, List<String> listedKeys, long startNanos) {
    for (KeyId key : keys) {
      int count = Collections.frequency(listedKeys, key.key());
      if (count < countMinListings(key, startNanos) || count > countMaxListings(key, startNanos)) {
        addViolation(
            LifecycleCheck.LISTINGS_COMPLETE,
            "the listing from %s has %s %d times, after %s"
                .formatted(Simulator.formatTime(startNanos), key, count, listOperations(key)));
      }
    }
  }

  /** Like {@link #checkListing}, for a count. */
  void checkCount(List<KeyId> keys, long count, long startNanos) {
    int minCount = keys.stream().mapToInt(key -> countMinListings(key, startNanos)).sum();
    int maxCount = keys.stream().mapToInt(key -> countMaxListings(key, startNanos)).sum();
    if (count < minCount || count > maxCount) {
      addViolation(
          LifecycleCheck.LISTINGS_COMPLETE,
          "the count of type %s is %d, expected %d to %d"
              .formatted(keys.getFirst().keyType(), count, minCount, maxCount));
    }
  }

  /** Checks all emits of {@code key}, from a consumer that started after the last operation. */
  void checkEmits(KeyId key, Collection<String> eventIds) {
    List<Operation> keyOperations = listOperations(key);
    for (Operation operation : keyOperations) {
      int count = Collections.frequency(eventIds, operation.id);
      boolean isErased =
          keyOperations.stream()
              .anyMatch(erasure -> erasure.kind == Kind.ERASE && precedes(operation, erasure));
      if (count > 1) {
        addViolation(getRepetitionCheck(operation), "%s emits %s twice".formatted(key, operation));
      } else if (count == 1 && isErased) {
        addViolation(
            LifecycleCheck.ERASED_DATA_UNREADABLE,
            "the emit of %s is delivered after the erasure of %s".formatted(operation, key));
      } else if (count == 0 && operation.isEvent() && !mayBeErased(operation, keyOperations)) {
        addViolation(LifecycleCheck.KEYS_RETAINED, "the emit of " + operation + " is lost");
      }
    }
  }

  private int countMinListings(KeyId key, long startNanos) {
    return listRetainedEvents(key, listOperations(key), startNanos).isEmpty() ? 0 : 1;
  }

  /** A key also exists during an erasure, and while a broadcast waits to be dropped. */
  private int countMaxListings(KeyId key, long startNanos) {
    List<Operation> keyOperations = listOperations(key);
    if (keyOperations.stream()
        .anyMatch(erasure -> erasure.kind == Kind.ERASE && erasure.endNanos >= startNanos)) {
      return 1;
    }
    List<Operation> bulkRemovals =
        keyOperations.stream().filter(operation -> operation.kind != Kind.DELETE).toList();
    return keyOperations.stream()
            .filter(input -> input.isEvent() || isBroadcastDuringErasure(input, keyOperations))
            .allMatch(event -> findCertainRemoval(event, bulkRemovals, startNanos).isPresent())
        ? 0
        : 1;
  }

  private static boolean isBroadcastDuringErasure(Operation input, List<Operation> keyOperations) {
    return input.kind == Kind.BROADCAST
        && keyOperations.stream()
            .anyMatch(
                erasure ->
                    erasure.kind == Kind.ERASE
                        && erasure.startNanos <= input.endNanos
                        && input.startNanos <= erasure.endNanos);
  }

  /** Returns the events that must be in the state at all times from {@code startNanos} to now. */
  private List<Operation> listRetainedEvents(
      KeyId key, List<Operation> keyOperations, long startNanos) {
    return keyOperations.stream()
        .filter(event -> event.kind == Kind.APPEND && event.isSuccessfulBefore(startNanos))
        .filter(
            event ->
                keyOperations.stream()
                    .noneMatch(other -> other.isRemoval() && other.endNanos >= event.startNanos))
        .filter(event -> !mayHaveExpired(key, event, keyOperations))
        .toList();
  }

  /** Each event that certainly ran before the key's earliest deadline postpones that deadline. */
  private boolean mayHaveExpired(KeyId key, Operation event, List<Operation> keyOperations) {
    if (!key.keyType().equals(LifecycleApplication.SESSION)) {
      return false;
    }
    long timeoutNanos = LifecycleApplication.IDLE_TIMEOUT.toNanos();
    long deadlineNanos = event.startNanos + timeoutNanos;
    for (Operation later : keyOperations) {
      if (later.kind == Kind.APPEND && later.isSuccessfulBefore(deadlineNanos)) {
        deadlineNanos = Math.max(deadlineNanos, later.startNanos + timeoutNanos);
      }
    }
    return deadlineNanos <= simulator.getNowNanos();
  }

  private static Optional<Operation> findCertainRemoval(
      Operation operation, List<Operation> keyOperations, long beforeNanos) {
    return keyOperations.stream()
        .filter(removal -> removal.isRemoval() && removal.isSuccessfulBefore(beforeNanos))
        .filter(removal -> precedes(operation, removal))
        .findFirst();
  }

  /** An erased event stays erased, also if it is resent after a restore that has lost it. */
  private static boolean precedes(Operation operation, Operation removal) {
    boolean isPermanent = operation.isEvent() && removal.isArchived;
    return (isPermanent ? operation.firstEndNanos : operation.endNanos) < removal.startNanos;
  }

  private static boolean mayBeErased(Operation event, List<Operation> keyOperations) {
    return keyOperations.stream()
        .anyMatch(erasure -> erasure.kind == Kind.ERASE && erasure.endNanos >= event.startNanos);
  }

  /** An earlier event that is still {@code visible} shows that the key has existed throughout. */
  private static boolean mustHaveRun(
      Operation broadcast, List<Operation> visible, boolean isDrained) {
    return visible.stream()
            .anyMatch(event -> event.isEvent() && event.endNanos < broadcast.startNanos)
        && (isDrained || visible.stream().anyMatch(later -> later.startNanos > broadcast.endNanos));
  }

  private static LifecycleCheck getRemovalCheck(Operation removal) {
    return removal.kind == Kind.ERASE
        ? LifecycleCheck.ERASED_DATA_UNREADABLE
        : LifecycleCheck.DELETED_KEYS_EMPTY;
  }

  private static LifecycleCheck getRepetitionCheck(Operation operation) {
    return operation.kind == Kind.BROADCAST
        ? LifecycleCheck.BROADCASTS_EXACTLY_ONCE
        : LifecycleCheck.KEYS_RETAINED;
  }

  private static LifecycleCheck getRetentionCheck(KeyId key) {
    return key.keyType().equals(LifecycleApplication.SESSION)
        ? LifecycleCheck.EXPIRY_NEVER_EARLY
        : LifecycleCheck.KEYS_RETAINED;
  }

  private List<Operation> listOperations(KeyId key) {
    return operations.stream().filter(operation -> operation.appliesTo(key)).toList();
  }
}
