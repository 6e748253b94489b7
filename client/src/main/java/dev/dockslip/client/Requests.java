package dev.dockslip.client;

import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;

/** Validates requests on the caller's thread. */
final class Requests {
  private Requests() {}

  /**
   * Throws {@link IllegalArgumentException} if {@code request} has a null argument. On the event
   * loop, its encoding would throw in every attempt, and keep other requests from being resent.
   */
  static void checkEncodable(Request request) {
    try {
      FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, request));
    } catch (NullPointerException exception) {
      throw new IllegalArgumentException("an argument of " + request + " is null", exception);
    }
  }

  /** Returns a read that does not wait for emits, so that its caller learns of a split at once. */
  static Request.ToPartition withoutWait(Request.ToPartition request) {
    if (request instanceof Request.Fetch fetch) {
      return new Request.Fetch(
          fetch.partition(),
          fetch.output(),
          fetch.subscription(),
          fetch.epoch(),
          fetch.afterSequence(),
          fetch.historyId(),
          fetch.maxBytes(),
          /* maxWaitMillis= */ 0);
    }
    if (request instanceof Request.PeekEmits peek) {
      return new Request.PeekEmits(
          peek.partition(),
          peek.output(),
          peek.afterSequence(),
          peek.historyId(),
          /* maxWaitMillis= */ 0);
    }
    return request;
  }
}
