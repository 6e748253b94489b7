package dev.dockslip.engine.leader;

import dev.dockslip.api.codec.ValueOrigin;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * The inputs that a key had before its row recorded a {@link ValueOrigin}. They have that origin.
 *
 * @param inboxCount those at the head of the inbox
 * @param lastInvocationId bounds the ids of those that have started, and is below all later ones
 */
record EarlierInputs(long inboxCount, long lastInvocationId) {
  static EarlierInputs readFrom(ByteReader reader) {
    return new EarlierInputs(reader.readVarint(), reader.readVarint());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarint(inboxCount).writeVarint(lastInvocationId);
  }

  boolean containsInput(long invocationId, Execution.Source source) {
    return invocationId <= lastInvocationId || (source == Execution.Source.INBOX && inboxCount > 0);
  }

  /** The removed item has no id above {@code maxInvocationId}, and no later item has started. */
  EarlierInputs withoutInboxHead(long maxInvocationId) {
    return inboxCount == 0 ? this : new EarlierInputs(inboxCount - 1, maxInvocationId);
  }
}
