package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A state's version, and the bytes of that version's codec. Version 1 is just those bytes. A later
 * one is {@code {"$version":2,"value":...}}, which keeps JSON state readable as JSON.
 */
record VersionEnvelope(int version, byte[] content) {
  private static final String ENVELOPE_START = "{\"$version\":";
  private static final byte[] ENVELOPE_START_BYTES = ENVELOPE_START.getBytes(UTF_8);
  private static final String VALUE_START = ",\"value\":";
  private static final Pattern HEADER =
      Pattern.compile(
          Pattern.quote(ENVELOPE_START) + "([1-9][0-9]{0,8})" + Pattern.quote(VALUE_START));
  private static final int MAX_HEADER_BYTES = 32;

  /**
   * Precedes the stored envelope if data format 4 has written it with a JSON codec, and so from the
   * fields. It is the start of a {@link PackedValue} of version 0, which no other value has.
   */
  private static final byte[] MARK = PackedValue.startValue(0, 0).toByteArray();

  static byte[] addMark(byte[] envelope) {
    return ByteBuffer.allocate(MARK.length + envelope.length).put(MARK).put(envelope).array();
  }

  static boolean hasMark(byte[] stored) {
    return new PackedReader(stored).skipRaw(MARK);
  }

  static byte[] removeMark(byte[] stored) {
    return hasMark(stored) ? Arrays.copyOfRange(stored, MARK.length, stored.length) : stored;
  }

  static VersionEnvelope parseBytes(byte[] stored) {
    byte[] bytes = removeMark(stored);
    if (!startsLikeEnvelope(bytes)) {
      return new VersionEnvelope(1, bytes);
    }
    Matcher header =
        HEADER.matcher(new String(bytes, 0, Math.min(bytes.length, MAX_HEADER_BYTES), UTF_8));
    if (!header.lookingAt() || bytes[bytes.length - 1] != '}') {
      throw new IllegalArgumentException("the value has a malformed version envelope");
    }
    return new VersionEnvelope(
        Integer.parseInt(header.group(1)),
        Arrays.copyOfRange(bytes, header.end(), bytes.length - 1));
  }

  byte[] toBytes() {
    // A value of version 1 needs an envelope only if it could be mistaken for another form.
    if (version == 1 && !startsLikeEnvelope(content) && !PackedValue.hasMagic(content)) {
      return content;
    }
    byte[] header = (ENVELOPE_START + version + VALUE_START).getBytes(UTF_8);
    return ByteBuffer.allocate(header.length + content.length + 1)
        .put(header)
        .put(content)
        .put((byte) '}')
        .array();
  }

  private static boolean startsLikeEnvelope(byte[] bytes) {
    return new PackedReader(bytes).skipRaw(ENVELOPE_START_BYTES);
  }
}
