package dev.dockslip.api.codec;

/**
 * Property names at five bits per lowercase letter, because every stored value repeats them. A name
 * is a series of symbols from the lowest bit on, ends with {@link #END}, and is padded to a byte.
 */
final class PackedNames {
  private static final int SYMBOL_BITS = 5;
  private static final String ALPHABET = "abcdefghijklmnopqrstuvwxyz_";

  /** The symbol of a letter follows. */
  private static final int UPPERCASE = 29;

  /** The 16 bits of a char follow. */
  private static final int LITERAL = 30;

  private static final int END = 31;

  /** The bits that have not been written, or not been consumed. */
  private int bits;

  private int bitCount;

  private PackedNames() {}

  static void writeName(PackedWriter writer, String name) {
    PackedNames stream = new PackedNames();
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (character >= 'A' && character <= 'Z') {
        stream.writeBits(writer, UPPERCASE, SYMBOL_BITS);
        stream.writeBits(writer, character - 'A', SYMBOL_BITS);
      } else if (ALPHABET.indexOf(character) >= 0) {
        stream.writeBits(writer, ALPHABET.indexOf(character), SYMBOL_BITS);
      } else {
        stream.writeBits(writer, LITERAL, SYMBOL_BITS);
        stream.writeBits(writer, character, Character.SIZE);
      }
    }
    stream.writeBits(writer, END, SYMBOL_BITS);
    stream.writeBits(writer, 0, Byte.SIZE - 1);
  }

  static String readName(PackedReader reader) {
    PackedNames stream = new PackedNames();
    StringBuilder name = new StringBuilder();
    while (true) {
      int symbol = stream.readBits(reader, SYMBOL_BITS);
      switch (symbol) {
        case END -> {
          return name.toString();
        }
        case UPPERCASE -> name.append((char) ('A' + stream.readBits(reader, SYMBOL_BITS)));
        case LITERAL -> name.append((char) stream.readBits(reader, Character.SIZE));
        default -> name.append(ALPHABET.charAt(symbol));
      }
    }
  }

  private void writeBits(PackedWriter writer, int value, int count) {
    bits |= value << bitCount;
    for (bitCount += count; bitCount >= Byte.SIZE; bitCount -= Byte.SIZE) {
      writer.writeByte(bits);
      bits >>>= Byte.SIZE;
    }
  }

  private int readBits(PackedReader reader, int count) {
    for (; bitCount < count; bitCount += Byte.SIZE) {
      bits |= reader.readUnsignedByte() << bitCount;
    }
    int value = bits & ((1 << count) - 1);
    bits >>>= count;
    bitCount -= count;
    return value;
  }
}
