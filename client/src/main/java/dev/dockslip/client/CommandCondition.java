package dev.dockslip.client;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The state of a command's targets. The first request of a command only reads that state, and the
 * further ones take effect only on it. Thread-safe.
 */
final class CommandCondition {
  /** Which of a command's requests are sent. */
  enum Mode {
    READ_AND_APPLY,
    READ_ONLY,
    APPLY_ONLY
  }

  /** The state of a partition on which the command has nothing to do. */
  static final byte[] NO_TARGET = {};

  private final Mode mode;
  private final AtomicLong commandId = new AtomicLong();
  private final Map<Integer, byte[]> statesByPartition = new ConcurrentSkipListMap<>();

  CommandCondition(Mode mode) {
    this.mode = mode;
  }

  /** Throws {@link IllegalArgumentException} unless {@code bytes} are from {@link #encode}. */
  static CommandCondition decode(byte[] bytes) {
    CommandCondition condition = new CommandCondition(Mode.APPLY_ONLY);
    try {
      ByteReader reader = new ByteReader(bytes);
      condition.commandId.set(reader.readLong());
      while (reader.hasRemaining()) {
        condition.putState(reader.readVarintAsInt(), reader.readBytes());
      }
    } catch (MalformedDataException cause) {
      throw new IllegalArgumentException("condition is malformed: " + cause.getMessage(), cause);
    }
    return condition;
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter().writeLong(commandId.get());
    statesByPartition.forEach(
        (partition, state) -> writer.writeVarint(partition).writeBytes(state));
    return writer.toByteArray();
  }

  Mode getMode() {
    return mode;
  }

  /** Returns the id that all attempts with this condition share. Called on {@code loop}. */
  long getCommandId(ClientLoop loop) {
    return commandId.updateAndGet(id -> id == 0 ? loop.createCommandId() : id);
  }

  void putState(int partition, byte[] state) {
    statesByPartition.put(partition, state);
  }

  /**
   * Returns the state that {@code request} expects. A child that was split off after the command
   * had read its parent has inherited the parent's keys, dead letters and subscriptions, with their
   * versions. Throws {@code OUTDATED_CONDITION} if the command has read neither.
   */
  byte[] getState(Request.ToPartition request, Placement placement) {
    if (request instanceof Request.ToKey && statesByPartition.size() == 1) {
      // This client may know of more or fewer splits than the one that has read the state.
      return statesByPartition.values().iterator().next();
    }
    Placement.Partition partition = placement.getGroup(request.partition());
    while (true) {
      byte[] state = statesByPartition.get(partition.id());
      if (state != null) {
        // Emits stay in the parent.
        return request instanceof Request.DiscardEmits && partition.id() != request.partition()
            ? NO_TARGET
            : state;
      }
      Placement.Origin origin = partition.origin();
      if (origin == null) {
        throw createOutdatedException(request.partition());
      }
      partition = placement.getGroup(origin.parentId());
    }
  }

  /**
   * Returns the state that the command has read on {@code partition}, or else {@code inherited}.
   */
  byte[] getReadState(int partition, byte[] inherited) {
    return statesByPartition.getOrDefault(partition, inherited);
  }

  static DockslipException createOutdatedException(int partition) {
    return new DockslipException(
        DockslipException.Reason.OUTDATED_CONDITION,
        "the command's target on partition %d has changed since the condition was read"
            .formatted(partition));
  }
}
