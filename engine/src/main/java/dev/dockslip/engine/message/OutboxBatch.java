package dev.dockslip.engine.message;

import dev.dockslip.protocol.message.Emit;
import java.util.List;

/**
 * The consecutive messages of an outbox after {@code previousSequence}.
 *
 * @param followsGap whether the receiver lacks earlier ones that cannot be sent again
 */
record OutboxBatch(long previousSequence, List<Emit> messages, boolean followsGap) {}
