package dev.dockslip.verification.chaos.history;

import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Delivery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The look-ups on a complete {@link History} that checkers and measurements share. */
public final class HistoryIndex {
  private final History history;
  private final Map<Integer, List<Delivery>> deliveriesByKey = new HashMap<>();
  private final @Nullable Delivery[] eventDeliveries;

  /** The timer, call result or message of each input. No input causes more than one. */
  private final @Nullable Delivery[] derivedDeliveries;

  private final @Nullable Acknowledgement[] durableAcknowledgements;

  public HistoryIndex(History history) {
    this.history = history;
    eventDeliveries = new Delivery[history.inputs().size()];
    derivedDeliveries = new Delivery[history.inputs().size()];
    durableAcknowledgements = new Acknowledgement[history.inputs().size()];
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
    return deliveriesByKey;
  }

  /** Passes each key's receipts to {@code action}, on several threads. */
  public void forEachKey(Consumer<List<Delivery>> action) {
    List.copyOf(deliveriesByKey.values()).parallelStream().forEach(action);
  }

  public List<Delivery> getDeliveries(int key) {
    return deliveriesByKey.getOrDefault(key, List.of());
  }

  /** Returns the first receipt with {@code trigger} that input {@code inputId} caused. */
  public @Nullable Delivery findDelivery(Trigger trigger, int inputId) {
    Delivery delivery = (trigger == Trigger.EVENT ? eventDeliveries : derivedDeliveries)[inputId];
    return delivery != null && delivery.getInvocation().trigger() == trigger ? delivery : null;
  }

  /** Returns the first acknowledgement that reported input {@code inputId} as durable. */
  public @Nullable Acknowledgement findDurableAcknowledgement(int inputId) {
    return durableAcknowledgements[inputId];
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
    List<Delivery> deliveries = history.deliveries();
    int[] keys =
        deliveries.parallelStream().mapToInt(delivery -> delivery.receipt().key()).toArray();
    for (int index = 0; index < keys.length; index++) {
      deliveriesByKey
          .computeIfAbsent(keys[index], _ -> new ArrayList<>(2))
          .add(deliveries.get(index));
    }
  }

  private void indexDeliveriesByInput() {
    for (Delivery delivery : history.deliveries().reversed()) {
      Invocation invocation = delivery.getInvocation();
      (invocation.trigger() == Trigger.EVENT ? eventDeliveries : derivedDeliveries)
              [invocation.inputId()] =
          delivery;
    }
  }

  private void indexAcknowledgements() {
    for (Acknowledgement acknowledgement : history.acknowledgements().reversed()) {
      if (acknowledgement.isDurable()) {
        durableAcknowledgements[acknowledgement.inputId()] = acknowledgement;
      }
    }
  }
}
