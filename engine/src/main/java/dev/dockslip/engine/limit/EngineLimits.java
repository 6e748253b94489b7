package dev.dockslip.engine.limit;

import dev.dockslip.protocol.Limits;

/**
 * The bounds on the work of one partition's leader. Servers use {@link #DEFAULT}. The simulator
 * draws small values, so that short runs reach every bound.
 *
 * @param fullEntryBytes the size from which a log entry takes no further step. A step is one
 *     record, request, call result or page of housekeeping
 * @param maxEntryBytes the size before compression that no entry may exceed: more than {@code
 *     fullEntryBytes} plus the largest step that {@link Limits} allow
 * @param maxUncommittedEntryCount the proposed entries at which no further step starts
 * @param maxRoundStepCount the steps of one round, and also the mailbox tasks that precede them
 * @param maxDetachedRunCount the detached runs at which no further run starts
 * @param pageRowCount the rows that one step of housekeeping or of an index scan visits
 * @param maxBlockBytes the size at which a block of emits, or a batch of messages, is complete
 * @param maxDetailBytes the replies and errors in one answer to a producer
 * @param maxCallWindowCount the open calls in memory, per service and priority
 * @param maxUndeliveredBytesPerKey one key's messages in one outbox at which the key is throttled
 */
public record EngineLimits(
    int fullEntryBytes,
    int maxEntryBytes,
    int maxUncommittedEntryCount,
    int maxRoundStepCount,
    int maxDetachedRunCount,
    int pageRowCount,
    int maxBlockBytes,
    int maxDetailBytes,
    int maxCallWindowCount,
    int maxUndeliveredBytesPerKey) {
  public static final EngineLimits DEFAULT =
      new EngineLimits(
          /* fullEntryBytes= */ 512 << 10,
          /* maxEntryBytes= */ 23 << 20,
          /* maxUncommittedEntryCount= */ 64,
          /* maxRoundStepCount= */ 4096,
          /* maxDetachedRunCount= */ 1024,
          /* pageRowCount= */ 512,
          /* maxBlockBytes= */ 256 << 10,
          /* maxDetailBytes= */ 8 << 20,
          /* maxCallWindowCount= */ 2048,
          /* maxUndeliveredBytesPerKey= */ 2 << 20);

  public EngineLimits withFullEntryBytes(int byteCount) {
    return new EngineLimits(
        byteCount,
        maxEntryBytes,
        maxUncommittedEntryCount,
        maxRoundStepCount,
        maxDetachedRunCount,
        pageRowCount,
        maxBlockBytes,
        maxDetailBytes,
        maxCallWindowCount,
        maxUndeliveredBytesPerKey);
  }
}
