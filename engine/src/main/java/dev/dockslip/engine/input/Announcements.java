package dev.dockslip.engine.input;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.message.AnnouncedInput;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The inputs that producers have announced, and that have not been admitted yet. Such an input
 * counts as having arrived with its announcement. A later timer of its key waits for it, but only
 * until a deadline, because the input may never come. Its producer is <em>urgent</em> meanwhile.
 */
public final class Announcements {
  /** The result of {@link #deferTimer} for an input that was not admitted by the deadline. */
  public static final long DEADLINE_PASSED = -1;

  /** Bounds the time of a lookup, which searches the pages of every producer. */
  private static final int MAX_PRODUCER_COUNT = 1024;

  /** A producer that has failed keeps its connection, and neither announces nor delivers. */
  private static final long IDLE_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private record Match(ProducerInputs producer, long position, long time) {}

  private final class ProducerInputs {
    final Session session;
    final long epoch;
    final ArrayDeque<AnnouncementPage> pages = new ArrayDeque<>();
    long admittedPosition;
    long lastActiveTime;
    long urgentPosition;
    long urgencyEndTime;

    ProducerInputs(Session session, long epoch, long admittedPosition) {
      this.session = session;
      this.epoch = epoch;
      this.admittedPosition = admittedPosition;
    }

    void addInput(AnnouncedInput input, long time) {
      AnnouncementPage page = pages.peekLast();
      if (input.position() <= (page == null ? admittedPosition : page.getLastPosition())) {
        return;
      }
      if (page == null || !page.canAddInput(input.position(), time)) {
        page = new AnnouncementPage(input.position(), time);
        pages.add(page);
      } else {
        usedBytes -= page.getUsedBytes();
      }
      page.addInput(input, time);
      usedBytes += page.getUsedBytes();
    }

    void removeInputsUpTo(long position) {
      admittedPosition = position;
      while (!pages.isEmpty() && pages.element().getLastPosition() <= position) {
        usedBytes -= pages.remove().getUsedBytes();
      }
      if (position >= urgentPosition) {
        urgentProducers.remove(this);
      }
    }

    @Nullable Match findFirstInput(long keyHash) {
      for (AnnouncementPage page : pages) {
        int index = page.findKeyAfter(keyHash, admittedPosition);
        if (index >= 0) {
          return new Match(this, page.getPosition(index), page.getTime(index));
        }
      }
      return null;
    }
  }

  private final LeaderContext context;
  private final MemoryAccount memory;
  private final Map<String, ProducerInputs> inputsByProducerId = new LinkedHashMap<>();
  private final Set<ProducerInputs> urgentProducers = new LinkedHashSet<>();
  private long usedBytes;

  public Announcements(LeaderContext context) {
    this.context = context;
    memory = context.host().openAccount(MemoryUse.CACHED_PRODUCERS);
  }

  /** Adds the inputs of a request that arrived at {@code time}, on the timer clock. */
  void addInputs(Request.AnnounceInputs request, Session session, ProducerRow producer, long time) {
    if (request.inputs().size() > Request.AnnounceInputs.MAX_INPUT_COUNT) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST,
          "an announcement has %d inputs, and the limit is %d"
              .formatted(request.inputs().size(), Request.AnnounceInputs.MAX_INPUT_COUNT));
    }
    ProducerInputs inputs = inputsByProducerId.get(producer.id);
    if (inputs != null && (inputs.epoch != request.epoch() || !inputs.session.equals(session))) {
      inputs.removeInputsUpTo(Long.MAX_VALUE);
      inputsByProducerId.remove(producer.id);
      inputs = null;
    }
    memory.setUsedBytes(usedBytes);
    if (memory.isExhausted()
        || (inputs == null && inputsByProducerId.size() >= MAX_PRODUCER_COUNT)) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "partition %d holds %d bytes of announcements from %d producers"
              .formatted(context.partition(), usedBytes, inputsByProducerId.size()));
    }
    if (inputs == null) {
      inputs = new ProducerInputs(session, request.epoch(), producer.lastPosition);
      inputsByProducerId.put(producer.id, inputs);
    }
    inputs.lastActiveTime = context.clock().getTime();
    for (AnnouncedInput input : request.inputs()) {
      inputs.addInput(input, time);
    }
  }

  /**
   * Removes the inputs up to the last position of {@code producer}. Returns when the input at that
   * position was announced, or {@link Long#MAX_VALUE} if it was not.
   */
  long removeAdmittedInputs(ProducerRow producer) {
    ProducerInputs inputs = inputsByProducerId.get(producer.id);
    if (inputs == null || inputs.pages.isEmpty()) {
      return Long.MAX_VALUE;
    }
    // A later instance may use the position for an event that it submitted after a due time.
    inputs.removeInputsUpTo(
        inputs.epoch == producer.epoch ? producer.lastPosition - 1 : Long.MAX_VALUE);
    AnnouncementPage page = inputs.pages.peek();
    inputs.removeInputsUpTo(producer.lastPosition);
    inputs.lastActiveTime = context.clock().getTime();
    if (page == null) {
      return Long.MAX_VALUE;
    }
    int index = page.findInputAfter(producer.lastPosition - 1);
    return page.getPosition(index) == producer.lastPosition ? page.getTime(index) : Long.MAX_VALUE;
  }

  /** Returns when the oldest input of any key was announced, or {@link Long#MAX_VALUE}. */
  public long findOldestTime() {
    long time = Long.MAX_VALUE;
    for (ProducerInputs inputs : inputsByProducerId.values()) {
      AnnouncementPage page = inputs.pages.peek();
      if (page != null) {
        time = Math.min(time, page.getTime(page.findInputAfter(inputs.admittedPosition)));
      }
    }
    return time;
  }

  /** Returns when the first input of {@code keyId} was announced, or {@link Long#MAX_VALUE}. */
  long findFirstTime(KeyId keyId) {
    Match match = findFirstInput(keyId);
    return match == null ? Long.MAX_VALUE : match.time();
  }

  /**
   * Makes the timer of {@code keyId} at {@code dueTime} wait for an input that was announced
   * earlier. Returns the milliseconds from {@code horizon} to the deadline, 0 if there is no such
   * input, or {@link #DEADLINE_PASSED}.
   */
  public long deferTimer(KeyId keyId, long dueTime, long horizon) {
    Match match = findFirstInput(keyId);
    if (match == null || match.time() >= dueTime) {
      return 0;
    }
    // The last quarter is left for the key's runs.
    long deadline =
        Math.max(dueTime, context.journal().getHeader().graceEndTime)
            + context.settings().timerGracePeriod().toMillis() * 3 / 4;
    if (horizon >= deadline) {
      return DEADLINE_PASSED;
    }
    ProducerInputs producer = match.producer();
    producer.urgentPosition = Math.max(producer.urgentPosition, match.position());
    producer.urgencyEndTime = Math.max(producer.urgencyEndTime, deadline);
    urgentProducers.add(producer);
    return deadline - horizon;
  }

  public boolean hasUrgentProducer() {
    return !urgentProducers.isEmpty();
  }

  /** Forgets the producers that are gone, and the deadlines up to {@code horizon}. */
  public void expireProducers(long horizon) {
    for (ProducerInputs inputs : inputsByProducerId.values()) {
      if (!inputs.session.isOpen()
          || context.clock().getTime() - inputs.lastActiveTime >= IDLE_TIMEOUT_MILLIS) {
        inputs.removeInputsUpTo(Long.MAX_VALUE);
      }
    }
    inputsByProducerId.values().removeIf(inputs -> inputs.pages.isEmpty());
    urgentProducers.removeIf(inputs -> inputs.urgencyEndTime <= horizon);
    memory.setUsedBytes(usedBytes);
  }

  private @Nullable Match findFirstInput(KeyId keyId) {
    if (inputsByProducerId.isEmpty()) {
      return null;
    }
    long keyHash = AnnouncedInput.hashKey(keyId.getKeyType(), keyId.getKey());
    Match first = null;
    for (ProducerInputs inputs : inputsByProducerId.values()) {
      Match match = inputs.findFirstInput(keyHash);
      if (match != null && (first == null || match.time() < first.time())) {
        first = match;
      }
    }
    return first;
  }
}
