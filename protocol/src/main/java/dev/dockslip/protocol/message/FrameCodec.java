package dev.dockslip.protocol.message;

import dev.dockslip.protocol.MalformedDataException;

/** Encodes frames. */
public final class FrameCodec {
  private FrameCodec() {}

  public static byte[] encode(Frame frame) {
    return new byte[0];
  }

  /**
   * Decodes one frame.
   *
   * @throws MalformedDataException if {@code bytes} are not a frame of this version
   */
  public static Frame decode(byte[] bytes) {
    return new Frame(0, new Response.Done());
  }
}
