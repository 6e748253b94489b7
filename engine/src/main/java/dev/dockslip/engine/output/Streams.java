package dev.dockslip.engine.output;

import dev.dockslip.api.Output;
import dev.dockslip.engine.admin.DeadLetters;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.message.OutboxProgress;
import dev.dockslip.engine.message.OutboxRoute;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The outputs and outboxes of a partition. */
public final class Streams implements EmitStream.Listener {
  /** Starts the names of outboxes, and is not allowed in the name of an output. */
  private static final String OUTBOX_PREFIX = ">";

  /**
   * A leader of an earlier format drops the offset of a range, so that the sequences would fall.
   */
  private static final int SEQUENCE_RANGE_FORMAT_VERSION = 5;

  private final LeaderContext context;
  private final Map<String, EmitStream> outputs = new LinkedHashMap<>();
  private final Map<Long, Outbox> outboxes = new LinkedHashMap<>();
  private final OutboxProgress outboxProgress;
  private final List<EmitStream> changedStreams = new ArrayList<>();
  private final LinkedHashSet<EmitStream> untrimmedStreams = new LinkedHashSet<>();

  /** Loads all streams, and resumes the delivery of messages that earlier leaders committed. */
  public Streams(LeaderContext context) {
    this.context = context;
    outboxProgress = new OutboxProgress(context);
    context
        .application()
        .outputs()
        .forEach((name, subscriptions) -> outputs.put(name, loadOutput(name, subscriptions)));
    List<String> storedNames = new ArrayList<>();
    byte[] prefix = Table.STREAM.getPrefix();
    context
        .journal()
        .scan(prefix, prefix, (key, _) -> storedNames.add(Table.readFields(key).readString()));
    for (String name : storedNames) {
      if (isOutbox(name)) {
        getOutboxById(getOutboxId(name));
      } else {
        // An output that the application has dropped stays readable until it is drained.
        outputs.computeIfAbsent(name, _ -> loadOutput(name, List.of()));
      }
    }
    outboxes.values().forEach(Outbox::sendMessages);
    context.host().getOutboxReports().addLeader(outboxProgress);
  }

  /** Ends the term. */
  public void close() {
    context.host().getOutboxReports().removeLeader(outboxProgress);
  }

  private EmitStream loadOutput(String name, List<String> subscriptions) {
    return loadStream(name, createHistoryId(name), subscriptions);
  }

  private EmitStream loadStream(String name, long historyId, List<String> subscribers) {
    EmitStream stream =
        new EmitStream(
            name,
            historyId,
            findRangeRecoveryId(),
            subscribers,
            context.journal(),
            context.limits(),
            this);
    untrimmedStreams.add(stream); // An earlier leader may have stopped between two pages.
    return stream;
  }

  /** A child's parent may not have taken part in the cluster's last recovery before the split. */
  private int findRangeRecoveryId() {
    if (context.placement().formatVersion() < SEQUENCE_RANGE_FORMAT_VERSION) {
      return 0;
    }
    Placement.Origin origin = context.placement().getGroup(context.partition()).origin();
    return Math.max(
        context.journal().getHeader().recoveryId, origin == null ? 0 : origin.recoveryId());
  }

  /**
   * Returns a positive id that no other leader or output uses. The cluster id and the term do not
   * suffice, because both repeat if a cluster is founded again or restored.
   */
  private long createHistoryId(String outputName) {
    byte[] identity =
        new ByteWriter()
            .writeString(context.placement().clusterId().toString())
            .writeInt(context.partition())
            .writeString(outputName)
            .writeLong(context.clock().getTime())
            .writeLong(context.clock().getNanoTime())
            .toByteArray();
    UUID hash = UUID.nameUUIDFromBytes(identity);
    return ((hash.getMostSignificantBits() ^ hash.getLeastSignificantBits()) >>> 1) | 1;
  }

  public static boolean isOutbox(String streamName) {
    return streamName.startsWith(OUTBOX_PREFIX);
  }

  public static long getOutboxId(String streamName) {
    return Long.parseLong(streamName.substring(OUTBOX_PREFIX.length()));
  }

  public EmitStream getOutput(String name) {
    EmitStream output = outputs.get(name);
    if (output == null) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST,
          "the application has no output '" + name + "'; it has " + outputs.keySet());
    }
    return output;
  }

  /**
   * Returns the name under which a child holds its messages to founding partition {@code
   * targetPartition}.
   */
  public static String getHoldName(int targetPartition) {
    return OUTBOX_PREFIX + targetPartition;
  }

  /** Passes on node {@code nodeId}'s answer to a batch of messages. */
  public void handleOutboxResponse(OutboxRoute route, int nodeId, Response response) {
    Placement placement = context.host().getPlacement();
    Placement.Partition receiver =
        placement.findPartitionById(Outbox.getPartition(route.outboxId()));
    Outbox outbox =
        receiver == null
            ? null
            : outboxes.get(
                Outbox.createId(
                    placement.getFoundingAncestor(receiver).id(),
                    Outbox.getRecoveryId(route.outboxId())));
    if (outbox != null) {
      outbox.onResponse(Outbox.getPartition(route.outboxId()), nodeId, response);
    }
  }

  /** Returns the outbox for new messages to founding partition {@code targetPartition}. */
  public Outbox getOutbox(int targetPartition) {
    return getOutboxById(
        Outbox.createId(targetPartition, context.journal().getHeader().recoveryId));
  }

  private Outbox getOutboxById(long id) {
    return outboxes.computeIfAbsent(
        id,
        _ ->
            new Outbox(
                context,
                id,
                loadStream(OUTBOX_PREFIX + id, StreamHistory.NO_ID, List.of(Outbox.SUBSCRIBER)),
                outboxes.values(),
                outboxProgress));
  }

  public Collection<Outbox> getOutboxes() {
    return outboxes.values();
  }

  /**
   * Lists every subscription. An output without one appears with an empty subscription name, unless
   * it is removed and empty.
   */
  public List<Response.SubscriptionLag> listLags() {
    List<Response.SubscriptionLag> lags = new ArrayList<>();
    outputs.forEach(
        (name, output) -> {
          long keptCount = output.getCommittedSequence() - output.getTrimmedSequence();
          if (output.getCursors().isEmpty()
              && (keptCount > 0 || context.application().outputs().containsKey(name))) {
            lags.add(new Response.SubscriptionLag(name, "", keptCount));
          }
          output
              .getCursors()
              .forEach(
                  (subscription, cursor) ->
                      lags.add(
                          new Response.SubscriptionLag(
                              name,
                              subscription,
                              output.getCommittedSequence() - cursor.sequence())));
        });
    return lags;
  }

  public String describeLargestLag() {
    Response.SubscriptionLag lag =
        Collections.max(listLags(), Comparator.comparingLong(Response.SubscriptionLag::emitCount));
    Outbox outbox =
        outboxes.values().stream()
            .max(Comparator.comparingLong(Outbox::countUndeliveredMessages))
            .orElse(null);
    if (outbox != null && outbox.countUndeliveredMessages() > lag.emitCount()) {
      return outbox.describeBacklog();
    }
    if (lag.emitCount() == 0) {
      return "no subscription lags";
    }
    return lag.subscription().isEmpty()
        ? "output '%s' keeps %d emits because it has no subscription; consume them, or run 'dockslip output discard'"
            .formatted(lag.output(), lag.emitCount())
        : "subscription '%s' of output '%s' lags by %d emits"
            .formatted(lag.subscription(), lag.output(), lag.emitCount());
  }

  @Override
  public void onChanged(EmitStream stream) {
    changedStreams.add(stream);
  }

  @Override
  public void onCursorReleased(EmitStream stream) {
    untrimmedStreams.add(stream);
  }

  public boolean needsTrimming() {
    return !untrimmedStreams.isEmpty();
  }

  /** Trims a page of each stream in turn, since one record can add a block to all of them. */
  public void trimStreams() {
    for (int count = untrimmedStreams.size();
        count > 0 && !context.journal().isEntryFull();
        count--) {
      EmitStream stream = untrimmedStreams.removeFirst();
      if (stream.trimBlocks() || trimRemovedLetters(stream)) {
        untrimmedStreams.add(stream);
      }
    }
  }

  /** Without a subscription, the emit of a dead letter is kept only as long as that letter. */
  private boolean trimRemovedLetters(EmitStream stream) {
    return stream.equals(outputs.get(Output.DEAD_LETTERS.name()))
        && stream.trimObsoleteBlock(emit -> DeadLetters.isEmitObsolete(context, emit));
  }

  /** Writes the changed streams into the open log entry. */
  public void flush() {
    changedStreams.forEach(EmitStream::flush);
    changedStreams.clear();
  }
}
