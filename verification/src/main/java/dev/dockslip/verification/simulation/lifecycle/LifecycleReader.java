package dev.dockslip.verification.simulation.lifecycle;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.ListedKey;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads, lists, exports, counts and searches keys, and has the history check each result. */
final class LifecycleReader {
  static final String HOST = "reader";

  private static final int MAX_PAGE_SIZE = 6;

  private final Simulator simulator;
  private final SimulatedClient process;
  private final DockslipClient client;
  private final LifecycleHistory history;
  private final List<KeyId> keys;
  private boolean isLoadStopped;

  LifecycleReader(
      Simulator simulator,
      SimulatedClient process,
      DockslipClient client,
      LifecycleHistory history,
      List<KeyId> keys) {
    this.simulator = simulator;
    this.process = process;
    this.client = client;
    this.history = history;
    this.keys = keys;
  }

  void startLoad() {
    if (!isLoadStopped) {
      startRandomRead(simulator.drawElement(keys));
      process.getProcess().schedule(simulator.drawNanos(10, 200), this::startLoad);
    }
  }

  void stopLoad() {
    isLoadStopped = true;
  }

  void stop() {
    process.kill();
  }

  /** Checks that an export and a search agree, on a drained cluster where no key expires. */
  CompletableFuture<Boolean> checkDrainedKeys(String keyType) {
    long startNanos = simulator.getNowNanos();
    KeyQuery query = KeyQuery.of(keyType);
    KeyQuery search =
        query.where(LifecycleApplication.EVENT_COUNT, KeyQuery.Comparison.GREATER, 0L);
    return readListing(query.withState())
        .thenCombine(
            readListing(search),
            (exported, found) -> {
              checkExport(keyType, exported, startNanos, /* isDrained= */ true);
              List<String> expected = getNames(exported).stream().sorted().toList();
              if (!getNames(found).stream().sorted().toList().equals(expected)) {
                history.addViolation(
                    LifecycleCheck.LISTINGS_COMPLETE,
                    "%s finds %s, expected %s".formatted(search, getNames(found), expected));
              }
              return true;
            });
  }

  private void startRandomRead(KeyId key) {
    long startNanos = simulator.getNowNanos();
    String keyType = key.keyType();
    KeyQuery query = KeyQuery.of(keyType);
    switch (simulator.getRandom().nextInt(8)) {
      case 0 ->
          sendRead(
              readListing(query),
              listed -> history.checkListing(listKeys(keyType), getNames(listed), startNanos));
      case 1 ->
          sendRead(
              readListing(query.withState()),
              exported -> checkExport(keyType, exported, startNanos, /* isDrained= */ false));
      case 2 ->
          sendRead(
              client.getKeyReader().countKeys(query),
              count -> history.checkCount(listKeys(keyType), count, startNanos));
      default ->
          sendRead(
              client
                  .getStateReader()
                  .readValue(
                      LifecycleApplication.getKeyType(keyType),
                      key.key(),
                      LifecycleApplication.EVENT_IDS),
              eventIds ->
                  history.checkState(
                      key,
                      eventIds.orElse("").lines().toList(),
                      startNanos,
                      /* isDrained= */ false));
    }
  }

  private void checkExport(
      String keyType, List<ListedKey> exported, long startNanos, boolean isDrained) {
    simulator.incrementCounter("lifecycle.exports");
    history.checkListing(listKeys(keyType), getNames(exported), startNanos);
    for (ListedKey listed : exported) {
      KeyId key = new KeyId(keyType, listed.getKey());
      List<String> eventIds =
          listed.getValue(LifecycleApplication.EVENT_IDS).orElse("").lines().toList();
      history.checkState(key, eventIds, startNanos, isDrained);
      Set<String> entryIds = listed.getMapEntries(LifecycleApplication.ENTRIES).keySet();
      if (!entryIds.equals(Set.copyOf(eventIds))) {
        history.addViolation(
            LifecycleCheck.DELETED_KEYS_EMPTY,
            "%s has the map entries %s, expected %s".formatted(key, entryIds, eventIds));
      }
    }
  }

  private CompletableFuture<List<ListedKey>> readListing(KeyQuery query) {
    return readPages(query, /* cursor= */ null, new ArrayList<>());
  }

  private CompletableFuture<List<ListedKey>> readPages(
      KeyQuery query, @Nullable String cursor, List<ListedKey> listed) {
    return client
        .getKeyReader()
        .listKeys(query, cursor, simulator.getRandom().nextInt(1, MAX_PAGE_SIZE + 1))
        .thenCompose(
            page -> {
              listed.addAll(page.keys());
              return page.nextCursor() == null
                  ? CompletableFuture.completedFuture(listed)
                  : readPages(query, page.nextCursor(), listed);
            });
  }

  private <T> void sendRead(CompletableFuture<T> read, Consumer<T> checker) {
    process.awaitResult(
        read,
        checker,
        failure -> {
          if (failure.getReason() != DockslipException.Reason.TIMEOUT
              && failure.getReason() != DockslipException.Reason.OVERLOADED) {
            history.addViolation(LifecycleCheck.LIFECYCLE_COMPLETES, "a read fails: " + failure);
          }
        });
  }

  private List<KeyId> listKeys(String keyType) {
    return keys.stream().filter(key -> key.keyType().equals(keyType)).toList();
  }

  private static List<String> getNames(List<ListedKey> listed) {
    return listed.stream().map(ListedKey::getKey).toList();
  }
}
