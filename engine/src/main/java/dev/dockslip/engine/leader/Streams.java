package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteWriter;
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
import java.util.Set;
import java.util.UUID;

/** The outputs and outboxes of a partition. */
final class Streams {
  /** Starts the names of outboxes, and is not allowed in the name of an output. */
  private static final String OUTBOX_PREFIX = ">";

  private final LeaderContext context;
  private final Map<String, EmitStream> outputs = new LinkedHashMap<>();
  private final Map<Long, Outbox> outboxes = new LinkedHashMap<>();
  private final Set<EmitStream> changedStreams = new LinkedHashSet<>();

  /** Loads all streams, and resumes the delivery of messages that earlier leaders committed. */
  Streams(LeaderContext context) {
    this.context = context;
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
        getOutboxById(Long.parseLong(name.substring(OUTBOX_PREFIX.length()))).sendMessages();
      } else {
        // An output that the application has dropped stays readable until it is drained.
        outputs.computeIfAbsent(name, _ -> loadOutput(name, List.of()));
      }
    }
  }

  private EmitStream loadOutput(String name, List<String> subscriptions) {
    return new EmitStream(
        name, createHistoryId(name), subscriptions, context.journal(), changedStreams::add);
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

  static boolean isOutbox(String streamName) {
    return streamName.startsWith(OUTBOX_PREFIX);
  }

  EmitStream getOutput(String name) {
    EmitStream output = outputs.get(name);
    if (output == null) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST,
          "the application has no output '" + name + "'; it has " + outputs.keySet());
    }
    return output;
  }

  /** Returns the outbox for new messages to {@code targetPartition}. */
  Outbox getOutbox(int targetPartition) {
    return getOutboxById(
        Outbox.createId(targetPartition, context.journal().getHeader().recoveryId));
  }

  Outbox getOutboxById(long id) {
    return outboxes.computeIfAbsent(
        id,
        _ ->
            new Outbox(
                context,
                id,
                new EmitStream(
                    OUTBOX_PREFIX + id,
                    StreamHistory.NO_ID,
                    List.of(Outbox.SUBSCRIBER),
                    context.journal(),
                    changedStreams::add)));
  }

  Collection<Outbox> getOutboxes() {
    return outboxes.values();
  }

  /**
   * Lists every subscription. An output without one appears with an empty subscription name, unless
   * it is removed and empty.
   */
  List<Response.SubscriptionLag> listLags() {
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

  String describeLargestLag() {
    Response.SubscriptionLag lag =
        Collections.max(listLags(), Comparator.comparingLong(Response.SubscriptionLag::emitCount));
    if (lag.emitCount() == 0) {
      return "no subscription lags";
    }
    return lag.subscription().isEmpty()
        ? "output '%s' keeps %d emits because it has no subscription; consume them, or run 'dockslip output discard'"
            .formatted(lag.output(), lag.emitCount())
        : "subscription '%s' of output '%s' lags by %d emits"
            .formatted(lag.subscription(), lag.output(), lag.emitCount());
  }

  /** Writes the changed streams into the open log entry. */
  void flush() {
    changedStreams.forEach(EmitStream::flush);
    changedStreams.clear();
  }
}
