package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;

/**
 * The first frame that a client sends to a secured node: a version byte, then its token. The node
 * answers only to refuse, with an {@link ErrorCode#UNAUTHENTICATED} notification.
 */
public final class TokenFrame {
  /** Differs from every version of {@link FrameCodec}. */
  private static final int VERSION = 0x81;

  private TokenFrame() {}

  public static byte[] encode(String token) {
    return new ByteWriter().writeByte(VERSION).writeString(token).toByteArray();
  }

  /** Returns the token, or throws {@link MalformedDataException}. */
  public static String decode(byte[] frame) {
    ByteReader reader = new ByteReader(frame);
    if (reader.readByte() != VERSION) {
      throw new MalformedDataException("the first frame holds no token");
    }
    return reader.readString();
  }
}
