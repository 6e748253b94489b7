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
}
