package dev.dockslip.verification.chaos.history;

import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Delivery;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The look-ups on a complete {@link History} that checkers and measurements share. */
public final class HistoryIndex {
  private static final int ABSENT = -1;

  private final History history;
  private final Map<Integer, KeyDeliveries> deliveriesByKey = new HashMap<>();

  // By input id, an index into the history's deliveries or acknowledgements, or ABSENT.
  private final int[] eventDeliveries;

  /** The timer, call result or message of each input. No input causes more than one. */
  private final int[] derivedDeliveries;

  private final int[] durableAcknowledgements;

  public HistoryIndex(History history) {
    this.history = history;
    eventDeliveries = new int[history.inputs().size()];
    Arrays.fill(eventDeliveries, ABSENT);
    derivedDeliveries = eventDeliveries.clone();
    durableAcknowledgements = eventDeliveries.clone();
    Stream.<Runnable>of(
            this::indexDeliveriesByKey, this::indexDeliveriesByInput, this::indexAcknowledgements)
        .parallel()
        .forEach(Runnable::run);
  }

  public History getHistory() {
    return history;
  }

  /** Returns each key's receipts in delivery order. */
  public Map<Integer, List<Delivery>> getDeliveriesByKey() {
    return Collections.unmodifiableMap(deliveriesByKey);
  }

  /** Passes each key's receipts to {@code action}, on several threads. */
  public void forEachKey(Consumer<List<Delivery>> action) {
    List.copyOf(deliveriesByKey.values()).parallelStream().forEach(action);
  }

  public List<Delivery> getDeliveries(int key) {
    return getDeliveriesByKey().getOrDefault(key, List.of());
  }

  /** Returns the first receipt with {@code trigger} that input {@code inputId} caused. */
  public @Nullable Delivery findDelivery(Trigger trigger, int inputId) {
    int index = (trigger == Trigger.EVENT ? eventDeliveries : derivedDeliveries)[inputId];
    Delivery delivery = index == ABSENT ? null : history.deliveries().get(index);
    return delivery != null && delivery.getInvocation().trigger() == trigger ? delivery : null;
  }

  /** Returns the first acknowledgement that reported input {@code inputId} as durable. */
  public @Nullable Acknowledgement findDurableAcknowledgement(int inputId) {
    int index = durableAcknowledgements[inputId];
    return index == ABSENT ? null : history.acknowledgements().get(index);
  }

  /** Returns the state of {@code key} after its first {@code version} receipts, if it has them. */
  public @Nullable Ledger findLedger(int key, int version) {
    List<Delivery> deliveries = getDeliveries(key);
    if (version > deliveries.size()) {
      return null;
    }
    return version == 0 ? Ledger.EMPTY : deliveries.get(version - 1).receipt().ledger();
  }

  private void indexDeliveriesByKey() {
    for (int index = 0; index < history.deliveries().size(); index++) {
      deliveriesByKey
          .computeIfAbsent(
              history.deliveries().get(index).receipt().key(), _ -> new KeyDeliveries())
          .addIndex(index);
    }
  }

  private void indexDeliveriesByInput() {
    for (int index = history.deliveries().size() - 1; index >= 0; index--) {
      Invocation invocation = history.deliveries().get(index).getInvocation();
      (invocation.trigger() == Trigger.EVENT ? eventDeliveries : derivedDeliveries)
              [invocation.inputId()] =
          index;
    }
  }

  private void indexAcknowledgements() {
    for (int index = history.acknowledgements().size() - 1; index >= 0; index--) {
      Acknowledgement acknowledgement = history.acknowledgements().get(index);
      if (acknowledgement.isDurable()) {
        durableAcknowledgements[acknowledgement.inputId()] = index;
      }
    }
  }

  /** A view of one key's deliveries. */
  private final class KeyDeliveries extends AbstractList<Delivery> implements RandomAccess {
    private int[] indexes = new int[2];
    private int indexCount;

    void addIndex(int index) {
      if (indexCount == indexes.length) {
        indexes = Arrays.copyOf(indexes, 2 * indexCount);
      }
      indexes[indexCount++] = index;
    }

    @Override
    public Delivery get(int index) {
      return history.deliveries().get(indexes[Objects.checkIndex(index, indexCount)]);
    }

    @Override
    public int size() {
      return indexCount;
    }
  }
}
