package dev.dockslip.engine.invocation;

import static dev.dockslip.engine.key.RowDictionary.NO_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * The timers in a key's main row. They stay encoded, so an invocation pays nothing for those that
 * it does not use, and a changed timer keeps its offset, so the row's delta is small.
 *
 * <pre>
 * timers  = count:varint  length:varint  slot*  literal*
 * slot    = a little-endian long: dueTime:48  nameId:14  isLegacy:1  hasPayload:1
 * literal = the name of a slot without a nameId, and then its payload if it has one
 * </pre>
 */
final class InlineTimers {
  private static final int MAX_COUNT = 64;

  /**
   * Bounds what each invocation copies. It applies to {@link Trigger.Timer#writeFields}, so that a
   * replay, which has no dictionary, keeps the same timers inline.
   */
  private static final int MAX_BYTES = 2048;

  private static final int UNKNOWN_INDEX = -2;

  private static final int HAS_PAYLOAD = 1;
  private static final int IS_LEGACY = 1 << 1;
  private static final int NAME_ID_SHIFT = 2;
  private static final int DUE_TIME_SHIFT = 16;

  private final InlineSection section;
  private int count;
  private int firstIndex = UNKNOWN_INDEX;

  InlineTimers() {
    section = new InlineSection();
  }

  InlineTimers(ByteReader reader) {
    count = reader.readVarintAsInt();
    section = new InlineSection(reader);
  }

  void writeTo(ByteWriter writer) {
    section.writeTo(writer.writeVarint(count));
  }

  int getCount() {
    return count;
  }

  long getDueTime(int index) {
    return getSlot(index) >>> DUE_TIME_SHIFT;
  }

  Trigger.Timer get(int index, RowDictionary dictionary) {
    long slot = getSlot(index);
    ByteReader literal = openLiteral(index);
    return new Trigger.Timer(
        getNameId(slot) == NO_ID ? literal.readString() : dictionary.getName(getNameId(slot)),
        getDueTime(index),
        (slot & HAS_PAYLOAD) == 0 ? RowWriter.EMPTY_VALUE : literal.readBytes(),
        (slot & IS_LEGACY) != 0);
  }

  /** Returns the index of timer {@code name}, or -1. Its slot may predate {@code nameId}. */
  int findIndex(String name, int nameId) {
    for (int index = 0; nameId != NO_ID && index < count; index++) {
      if (getNameId(getSlot(index)) == nameId) {
        return index;
      }
    }
    return section.getLength() == count * Long.BYTES ? -1 : findLiteralName(name.getBytes(UTF_8));
  }

  /** Returns the index of the earliest timer, or -1. Of equal ones, it is the one set first. */
  int findFirstIndex() {
    if (firstIndex == UNKNOWN_INDEX) {
      firstIndex = searchFirstIndex();
    }
    return firstIndex;
  }

  private int searchFirstIndex() {
    int first = -1;
    long firstDueTime = Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      long dueTime = getDueTime(index);
      if (dueTime < firstDueTime) {
        first = index;
        firstDueTime = dueTime;
      }
    }
    return first;
  }

  /**
   * Stores {@code timer}, or returns false if it does not fit. Either way, the timer at {@code
   * replacedIndex} is removed, unless that is -1.
   */
  boolean tryPut(int replacedIndex, Trigger.Timer timer, int nameId, RowDictionary dictionary) {
    long slot = encodeSlot(timer, nameId);
    int index = replacedIndex;
    if (index >= 0 && !hasDueTimeAfter(index, timer.dueTime())) {
      long replacedSlot = getSlot(index);
      // A due time with no more significant bits has no longer varint, so the timer fits.
      if (!hasLiteral(slot)
          && !hasLiteral(replacedSlot)
          && Long.numberOfLeadingZeros(slot) >= Long.numberOfLeadingZeros(replacedSlot)) {
        section.setLong(index * Long.BYTES, slot);
        firstIndex = UNKNOWN_INDEX;
        return true;
      }
    } else {
      index = replacedIndex >= 0 ? count - 1 : count;
    }
    if (replacedIndex >= 0) {
      remove(replacedIndex);
    }
    if (count >= MAX_COUNT || measureFields(dictionary) + timer.measureFields() > MAX_BYTES) {
      return false;
    }
    insert(index, timer, nameId);
    return true;
  }

  /** Inserts {@code timer} at {@code index}, whatever its size. */
  void insert(int index, Trigger.Timer timer, int nameId) {
    long slot = encodeSlot(timer, nameId);
    if (hasLiteral(slot)) {
      ByteWriter literal = new ByteWriter();
      if (nameId == NO_ID) {
        literal.writeString(timer.name());
      }
      if ((slot & HAS_PAYLOAD) != 0) {
        literal.writeBytes(timer.payload());
      }
      section.replaceRange(section.getOffset(openLiteral(index)), 0, literal);
    }
    section.resizeRange(index * Long.BYTES, 0, Long.BYTES);
    section.setLong(index * Long.BYTES, slot);
    count++;
    firstIndex = UNKNOWN_INDEX;
  }

  void remove(int index) {
    ByteReader literal = openLiteral(index);
    int offset = section.getOffset(literal);
    skipLiteral(getSlot(index), literal);
    section.resizeRange(offset, section.getOffset(literal) - offset, 0);
    section.resizeRange(index * Long.BYTES, Long.BYTES, 0);
    count--;
    firstIndex = UNKNOWN_INDEX;
  }

  private int findLiteralName(byte[] name) {
    ByteReader literals = openLiteral(0);
    for (int index = 0; index < count; index++) {
      long slot = getSlot(index);
      if (getNameId(slot) == NO_ID && literals.skipBytesIfEqual(name)) {
        return index;
      }
      skipLiteral(slot, literals);
    }
    return -1;
  }

  /** Returns the sum of {@link Trigger.Timer#measureFields}, without decoding the timers. */
  private int measureFields(RowDictionary dictionary) {
    int byteCount = section.getLength() - count * Long.BYTES;
    for (int index = 0; index < count; index++) {
      long slot = getSlot(index);
      boolean isMarked = (slot & (HAS_PAYLOAD | IS_LEGACY)) == HAS_PAYLOAD;
      byteCount +=
          (getNameId(slot) == NO_ID
                  ? 0
                  : ByteWriter.measureString(dictionary.getName(getNameId(slot))))
              + ByteWriter.measureVarint(
                  getDueTime(index) | (isMarked ? Trigger.Timer.PAYLOAD_MARK : 0))
              + ((slot & HAS_PAYLOAD) == 0 ? 1 : 0);
    }
    return byteCount;
  }

  private boolean hasDueTimeAfter(int index, long dueTime) {
    for (int later = index + 1; later < count; later++) {
      if (getDueTime(later) == dueTime) {
        return true;
      }
    }
    return false;
  }

  private ByteReader openLiteral(int index) {
    ByteReader literals = section.openReader(count * Long.BYTES);
    for (int earlier = 0; earlier < index; earlier++) {
      skipLiteral(getSlot(earlier), literals);
    }
    return literals;
  }

  private long getSlot(int index) {
    return section.getLong(index * Long.BYTES);
  }

  private static void skipLiteral(long slot, ByteReader literals) {
    if (getNameId(slot) == NO_ID) {
      literals.skip(literals.readVarintAsInt());
    }
    if ((slot & HAS_PAYLOAD) != 0) {
      literals.skip(literals.readVarintAsInt());
    }
  }

  private static long encodeSlot(Trigger.Timer timer, int nameId) {
    int payloadFlags =
        timer.payload().length == 0 ? 0 : HAS_PAYLOAD | (timer.isLegacy() ? IS_LEGACY : 0);
    return (timer.dueTime() << DUE_TIME_SHIFT) | ((long) nameId << NAME_ID_SHIFT) | payloadFlags;
  }

  private static int getNameId(long slot) {
    return (int) (slot & ((1 << DUE_TIME_SHIFT) - 1)) >>> NAME_ID_SHIFT;
  }

  private static boolean hasLiteral(long slot) {
    return getNameId(slot) == NO_ID || (slot & HAS_PAYLOAD) != 0;
  }
}
