package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import tools.jackson.core.io.NumberOutput;

/** Writes JSON tokens as Jackson's generator does. It leaves every escape to that. */
final class JsonOutput {
  /** The length of {@link Long#MIN_VALUE}. */
  private static final int MAX_LONG_BYTES = 20;

  private byte[] bytes;
  private int size;

  JsonOutput(int capacity) {
    bytes = new byte[capacity + MAX_LONG_BYTES];
  }

  /** Writes over the contents of {@code buffer}, until that is too small. */
  JsonOutput(byte[] buffer) {
    bytes = buffer;
  }

  void writeByte(char value) {
    ensureCapacity(1);
    bytes[size++] = (byte) value;
  }

  void writeRaw(byte[] source) {
    ensureCapacity(source.length);
    System.arraycopy(source, 0, bytes, size, source.length);
    size += source.length;
  }

  /** Ends an object or array whose members are each followed by a comma. */
  void writeEnd(char bracket) {
    size -= bytes[size - 1] == ',' ? 1 : 0;
    writeByte(bracket);
  }

  void writeLong(long value) {
    ensureCapacity(MAX_LONG_BYTES);
    size = NumberOutput.outputLong(value, bytes, size);
  }

  void writeDouble(double value) {
    if (Double.isFinite(value)) {
      ensureCapacity(NumberOutput.MAX_DOUBLE_BYTES);
      size = NumberOutput.outputDouble(value, bytes, size);
    } else {
      writeString(Double.toString(value));
    }
  }

  void writeBoolean(boolean value) {
    writeAscii(value ? "true" : "false");
  }

  @SuppressWarnings("deprecation") // getBytes copies the low bytes, which is ASCII.
  void writeAscii(String text) {
    ensureCapacity(text.length());
    text.getBytes(0, text.length(), bytes, size);
    size += text.length();
  }

  void writeString(String text) {
    int length = text.length();
    ensureCapacity(Math.addExact(length, 2));
    byte[] target = bytes;
    int offset = size + 1;
    for (int index = 0; index < length; index++) {
      char character = text.charAt(index);
      if (character < ' ' || character >= 0x80 || character == '"' || character == '\\') {
        writeUnusualString(text);
        return;
      }
      target[offset + index] = (byte) character;
    }
    target[size] = '"';
    target[offset + length] = '"';
    size += length + 2;
  }

  private void writeUnusualString(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' '
          || character == '"'
          || character == '\\'
          || Character.isSurrogate(character)) {
        writeRaw(Mappers.getMapper(Usage.MESSAGE).writeValueAsBytes(text));
        return;
      }
    }
    writeByte('"');
    writeRaw(text.getBytes(UTF_8));
    writeByte('"');
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, byteCount), 2 * bytes.length));
    }
  }
}
