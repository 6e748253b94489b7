package dev.dockslip.client;

import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the inputs under a position that an earlier instance has used on another partition. Their
 * own partition has not reached that position, and would apply them.
 *
 * <p>The buffer holds such inputs back. They are checked in position order, against one page of
 * used positions per partition. A partition that lists a position also compares the input, because
 * the same event must apply: a recovery can have lost it from one side of a split.
 */
final class UsedPositionCheck {
  /** The used positions of one partition that are loaded and not yet passed. */
  private static final class PositionPage {
    final int partition;
    final long lastUsedPosition;
    final ArrayDeque<Long> positions = new ArrayDeque<>();

    /** The page lacks no used position up to here. */
    long endPosition;

    PositionPage(int partition, long lastUsedPosition) {
      this.partition = partition;
      this.lastUsedPosition = lastUsedPosition;
    }
  }

  private final Router router;
  private final ProducerSession session;
  private final ProducerBuffer buffer;
  private final List<PositionPage> pages = new ArrayList<>();
  private final Map<Integer, PartitionCall<?>> pendingCalls = new LinkedHashMap<>();
  private boolean isStopped;

  UsedPositionCheck(
      Router router, ProducerSession session, ProducerIdentity identity, ProducerBuffer buffer) {
    this.router = router;
    this.session = session;
    this.buffer = buffer;
    new TreeMap<>(identity.partitionStates())
        .forEach(
            (partition, state) -> pages.add(new PositionPage(partition, state.lastPosition())));
  }

  /** Checks the buffer's unchecked inputs, until none is left or an answer is awaited. */
  void checkInputs() {
    while (!isStopped && pendingCalls.isEmpty()) {
      PendingInput first = buffer.peekUncheckedInput();
      if (first == null) {
        return;
      }
      long endPosition = loadPages(first.getPosition());
      if (pendingCalls.isEmpty()) {
        compareInputs(buffer.listUncheckedInputs(endPosition, PartitionSender.MAX_BATCH_BYTES));
      }
    }
  }

  /** Describes the partition whose answer the input at {@code position} awaits, or returns null. */
  @Nullable String describeWait(long position) {
    PendingInput first = buffer.peekUncheckedInput();
    if (first == null || first.getPosition() > position || pendingCalls.isEmpty()) {
      return null;
    }
    int partition = pendingCalls.keySet().iterator().next();
    return "partition %d has not reported the positions of earlier instances: %s"
        .formatted(partition, router.getRoute(partition).describeState());
  }

  void stop() {
    isStopped = true;
    pendingCalls.values().forEach(PartitionCall::cancel);
  }

  /** Requests the pages that end before {@code firstPosition}, and returns the lowest end. */
  private long loadPages(long firstPosition) {
    if (router.getPlacement().formatVersion() < Request.ListUsedPositions.MIN_FORMAT_VERSION) {
      return Long.MAX_VALUE;
    }
    pages.removeIf(page -> page.lastUsedPosition < firstPosition);
    long endPosition = Long.MAX_VALUE;
    for (PositionPage page : pages) {
      if (page.endPosition < firstPosition) {
        sendRequest(
            new Request.ListUsedPositions(
                page.partition, session.getIdentity().name(), firstPosition),
            positions -> {
              page.positions.clear();
              page.positions.addAll(positions);
              page.endPosition = positions.isEmpty() ? Long.MAX_VALUE : page.positions.getLast();
            });
      }
      endPosition = Math.min(endPosition, page.endPosition);
    }
    return endPosition;
  }

  private void compareInputs(List<PendingInput> inputs) {
    TreeMap<Long, Input> inputsByPosition = new TreeMap<>();
    inputs.forEach(input -> inputsByPosition.put(input.getPosition(), input.getInput()));
    long lastPosition = inputsByPosition.lastKey();
    Set<Long> conflicts = new HashSet<>();
    Runnable finishIfAnswered =
        () -> {
          if (pendingCalls.isEmpty()) {
            session.finishPositionCheck(lastPosition, conflicts);
          }
        };
    for (PositionPage page : pages) {
      List<Request.ComparedInput> candidates = new ArrayList<>();
      while (!page.positions.isEmpty() && page.positions.element() <= lastPosition) {
        Input input = inputsByPosition.get(page.positions.remove());
        if (input != null) {
          candidates.add(
              new Request.ComparedInput(
                  input.position(), input.keyType(), input.key(), input.payload()));
        }
      }
      if (!candidates.isEmpty()) {
        sendRequest(
            new Request.CompareInputs(page.partition, session.getIdentity().name(), candidates),
            positions -> {
              conflicts.addAll(positions);
              finishIfAnswered.run();
            });
      }
    }
    finishIfAnswered.run();
  }

  /** The delivery timeout of the waiting inputs bounds the request. */
  private void sendRequest(Request.ToPartition request, Consumer<List<Long>> listener) {
    var call =
        new PartitionCall<>(
            router,
            request,
            Response.Positions.class,
            response -> {
              pendingCalls.remove(request.partition());
              listener.accept(response.positions());
              checkInputs();
            },
            session::fail);
    pendingCalls.put(request.partition(), call);
    call.start(PartitionCall.NO_TIMEOUT);
  }
}
