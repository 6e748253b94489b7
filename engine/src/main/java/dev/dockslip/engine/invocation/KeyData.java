package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values, maps and timers of one key. Small values and the first few timers are stored inline
 * in the key's main row, so that a typical event costs one read and one write. Everything else has
 * rows of its own, so that no invocation pays for data that it does not touch.
 */
public final class KeyData {
  /** The due time of a key without timers. */
  public static final long NO_DUE_TIME = Long.MAX_VALUE;

  /**
   * Bounds what an unused value adds to each checkpoint of the main row. See journal/row-deltas.md.
   */
  static final int MAX_INLINE_VALUE_BYTES = 384;

  /** The kinds of {@link Table#KEY_DATA} rows. The ordinal is stored. */
  enum Kind {
    /** Written only by format 1. */
    LARGE_VALUE,
    MAP_ENTRY,
    TIMER_BY_NAME,
    TIMER_BY_DUE_TIME
  }

  /** Where a value state is. The ordinal is stored. */
  private enum Location {
    /** A row of {@link Kind#LARGE_VALUE}, until the value is set again. */
    ORDERED_ROW,
    INLINE,
    POINT_ROW
  }

  private static final Location[] LOCATIONS = Location.values();

  /** A value state. Its {@code bytes} are null unless it is inline. */
  private record Value(String name, Location location, byte @Nullable [] bytes) {
    static Value readFrom(ByteReader reader) {
      String name = reader.readString();
      Location location = reader.readEnum(LOCATIONS);
      return new Value(name, location, location == Location.INLINE ? reader.readBytes() : null);
    }

    void writeTo(ByteWriter writer) {
      writer.writeString(name).writeEnum(location);
      if (bytes != null) {
        writer.writeBytes(bytes);
      }
    }
  }

  private final KeyId keyId;
  private final RowTransaction rows;
  private final List<Value> values;
  private InlineTimers inlineTimers;

  /** The earliest timer outside the main row, without its payload. */
  private Trigger.@Nullable Timer firstOverflowTimer;

  private boolean hasOwnRows;

  /** Creates the data of a new key. */
  public KeyData(KeyId keyId, RowReader base) {
    this.keyId = keyId;
    rows = new RowTransaction(base);
    values = new ArrayList<>(2);
    inlineTimers = new InlineTimers();
  }

  /** Reads what {@link #writeTo} wrote. */
  public KeyData(KeyId keyId, RowReader base, ByteReader reader) {
    this.keyId = keyId;
    rows = new RowTransaction(base);
    hasOwnRows = reader.readBoolean();
    firstOverflowTimer = reader.readBoolean() ? Trigger.Timer.readFields(reader) : null;
    inlineTimers = new InlineTimers(reader);
    values = reader.readList(Value::readFrom);
  }

  /** Writes the inline part. {@link #getRows} has the changes to the rest. */
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(hasOwnRows).writeBoolean(firstOverflowTimer != null);
    if (firstOverflowTimer != null) {
      firstOverflowTimer.writeFields(writer);
    }
    inlineTimers.writeTo(writer);
    writer.writeList(values, Value::writeTo);
  }

  public byte[] encodeInlinePart() {
    ByteWriter writer = new ByteWriter();
    writeTo(writer);
    return writer.toByteArray();
  }

  /** Returns an action that undoes all changes from now on. */
  Runnable createRollback() {
    byte[] inlinePart = encodeInlinePart();
    RowTransaction savedRows = new RowTransaction(RowReader.EMPTY);
    rows.applyTo(savedRows);
    return () -> {
      KeyData saved = new KeyData(keyId, RowReader.EMPTY, new ByteReader(inlinePart));
      hasOwnRows = saved.hasOwnRows;
      firstOverflowTimer = saved.firstOverflowTimer;
      inlineTimers = saved.inlineTimers;
      values.clear();
      values.addAll(saved.values);
      rows.clear();
      savedRows.applyTo(rows);
    };
  }

  /** Returns false if the key has no {@link Table#KEY_DATA} row. */
  public boolean hasOwnRows() {
    return hasOwnRows;
  }

  public RowTransaction getRows() {
    return rows;
  }

  public boolean isEmpty() {
    return values.isEmpty() && inlineTimers.getCount() == 0 && !hasOwnRows;
  }

  public void clear() {
    if (hasOwnRows) {
      rows.deletePrefix(Table.KEY_DATA.startKey(keyId).toByteArray());
    }
    listValueRowKeys().forEach(rows::delete);
    values.clear();
    inlineTimers.clear();
    firstOverflowTimer = null;
    hasOwnRows = false;
  }

  public List<String> getValueNames() {
    return values.stream().map(Value::name).toList();
  }

  /** Returns the keys of the point rows that hold single values. */
  public List<byte[]> listValueRowKeys() {
    return values.stream()
        .filter(value -> value.location() == Location.POINT_ROW)
        .map(this::createRowKey)
        .toList();
  }

  public byte @Nullable [] getValue(String name) {
    int index = findValueIndex(name);
    if (index < 0) {
      return null;
    }
    byte[] bytes = values.get(index).bytes();
    return bytes != null ? bytes : rows.get(createRowKey(values.get(index)));
  }

  void setValue(String name, byte[] bytes) {
    int index = findValueIndex(name);
    if (index < 0 && values.size() == Limits.MAX_VALUE_STATE_COUNT) {
      throw new IllegalArgumentException(
          "state '"
              + name
              + "' exceeds the limit of "
              + Limits.MAX_VALUE_STATE_COUNT
              + " value states per key");
    }
    Value value =
        bytes.length <= MAX_INLINE_VALUE_BYTES
            ? new Value(name, Location.INLINE, bytes)
            : new Value(name, Location.POINT_ROW, null);
    if (index < 0) {
      values.add(value);
    } else {
      deleteRow(values.set(index, value));
    }
    if (value.location() == Location.POINT_ROW) {
      rows.put(createRowKey(value), bytes);
    }
  }

  void removeValue(String name) {
    int index = findValueIndex(name);
    if (index >= 0) {
      deleteRow(values.remove(index));
    }
  }

  byte @Nullable [] getMapEntry(String mapName, String entryKey) {
    return hasOwnRows ? rows.get(createMapEntryKey(mapName, entryKey)) : null;
  }

  void putMapEntry(String mapName, String entryKey, byte[] value) {
    putOwnRow(createMapEntryKey(mapName, entryKey), value);
  }

  void removeMapEntry(String mapName, String entryKey) {
    if (hasOwnRows) {
      rows.delete(createMapEntryKey(mapName, entryKey));
    }
  }

  void clearMap(String mapName) {
    if (hasOwnRows) {
      rows.deletePrefix(createNamedKey(Kind.MAP_ENTRY, mapName));
    }
  }

  /** Returns map entries in key order, within the limits of {@link RowTransaction#scan}. */
  public List<Response.NamedValue> getMapEntries(
      String mapName, String firstEntryKey, int maxCount, long maxBytes) {
    byte[] prefix = createNamedKey(Kind.MAP_ENTRY, mapName);
    return rows.scan(prefix, createMapEntryKey(mapName, firstEntryKey), maxCount, maxBytes).stream()
        .map(
            row ->
                new Response.NamedValue(decodeSuffix(row.getKey(), prefix.length), row.getValue()))
        .toList();
  }

  /** Returns whether an entry follows the last one of {@code page}. */
  public boolean hasMapEntriesAfter(String mapName, List<Response.NamedValue> page) {
    return !page.isEmpty() && !getMapEntries(mapName, page.getLast().name() + '\0', 1, 0).isEmpty();
  }

  public Trigger.@Nullable Timer getTimer(String name) {
    int index = inlineTimers.findIndex(name);
    return index >= 0 ? inlineTimers.get(index) : getOverflowTimer(name);
  }

  void setTimer(Trigger.Timer timer) {
    int index = inlineTimers.findIndex(timer.name());
    if (index < 0) {
      removeOverflowTimer(timer.name());
    }
    if (inlineTimers.tryPut(index, timer)) {
      return;
    }
    ByteWriter value = new ByteWriter();
    timer.writeFields(value);
    putOwnRow(createNamedKey(Kind.TIMER_BY_NAME, timer.name()), value.toByteArray());
    byte[] dueTimeKey = createDueTimeKey(timer);
    putOwnRow(dueTimeKey, RowWriter.EMPTY_VALUE);
    if (firstOverflowTimer == null
        || Arrays.compareUnsigned(dueTimeKey, createDueTimeKey(firstOverflowTimer)) < 0) {
      firstOverflowTimer = new Trigger.Timer(timer.name(), timer.dueTime(), RowWriter.EMPTY_VALUE);
    }
  }

  public void removeTimer(String name) {
    int index = inlineTimers.findIndex(name);
    if (index >= 0) {
      inlineTimers.remove(index);
    } else {
      removeOverflowTimer(name);
    }
  }

  private void removeOverflowTimer(String name) {
    Trigger.Timer timer = getOverflowTimer(name);
    if (timer != null) {
      rows.delete(createNamedKey(Kind.TIMER_BY_NAME, name));
      rows.delete(createDueTimeKey(timer));
      if (requireNonNull(firstOverflowTimer).name().equals(name)) {
        List<Trigger.Timer> next = scanOverflowTimers(1);
        firstOverflowTimer = next.isEmpty() ? null : next.getFirst();
      }
    }
  }

  /** Returns the earliest due time, or {@link #NO_DUE_TIME}, without reading a row. */
  public long getFirstDueTime() {
    int index = inlineTimers.findFirstIndex();
    return Math.min(
        index < 0 ? NO_DUE_TIME : inlineTimers.getDueTime(index),
        firstOverflowTimer == null ? NO_DUE_TIME : firstOverflowTimer.dueTime());
  }

  /** Returns the earliest timer, which must exist. */
  public Trigger.Timer getFirstTimer() {
    return firstOverflowTimer != null && firstOverflowTimer.dueTime() == getFirstDueTime()
        ? requireNonNull(getOverflowTimer(firstOverflowTimer.name()))
        : inlineTimers.get(inlineTimers.findFirstIndex());
  }

  /** Returns the earliest {@code maxCount} timers, some without their payload. */
  public List<Trigger.Timer> listTimers(int maxCount) {
    List<Trigger.Timer> timers = new ArrayList<>();
    for (int index = 0; index < inlineTimers.getCount(); index++) {
      timers.add(inlineTimers.get(index));
    }
    timers.addAll(scanOverflowTimers(maxCount));
    return timers.stream()
        .sorted(Comparator.comparingLong(Trigger.Timer::dueTime))
        .limit(maxCount)
        .toList();
  }

  private Trigger.@Nullable Timer getOverflowTimer(String name) {
    byte[] value =
        firstOverflowTimer == null ? null : rows.get(createNamedKey(Kind.TIMER_BY_NAME, name));
    return value == null ? null : Trigger.Timer.readFields(new ByteReader(value));
  }

  /** Starts at the first timer's key, and so skips the tombstones of those that have fired. */
  private List<Trigger.Timer> scanOverflowTimers(int maxCount) {
    if (firstOverflowTimer == null) {
      return List.of();
    }
    byte[] prefix = startKey(Kind.TIMER_BY_DUE_TIME).toByteArray();
    List<Trigger.Timer> timers = new ArrayList<>();
    for (Map.Entry<byte[], byte[]> row :
        rows.scan(prefix, createDueTimeKey(firstOverflowTimer), maxCount, Long.MAX_VALUE)) {
      long dueTime = new ByteReader(row.getKey(), prefix.length, Long.BYTES).readLong();
      timers.add(
          new Trigger.Timer(
              decodeSuffix(row.getKey(), prefix.length + Long.BYTES),
              dueTime,
              RowWriter.EMPTY_VALUE));
    }
    return timers;
  }

  private int findValueIndex(String name) {
    int index = values.size() - 1;
    while (index >= 0 && !values.get(index).name().equals(name)) {
      index--;
    }
    return index;
  }

  private void deleteRow(Value value) {
    if (value.location() != Location.INLINE) {
      rows.delete(createRowKey(value));
    }
  }

  private byte[] createRowKey(Value value) {
    return value.location() == Location.POINT_ROW
        ? keyId.createValueRowKey(value.name())
        : createNamedKey(Kind.LARGE_VALUE, value.name());
  }

  private void putOwnRow(byte[] key, byte[] value) {
    hasOwnRows = true;
    rows.put(key, value);
  }

  private ByteWriter startKey(Kind kind) {
    return Table.KEY_DATA.startKey(keyId).writeEnum(kind);
  }

  private byte[] createNamedKey(Kind kind, String name) {
    return startKey(kind).writeString(name).toByteArray();
  }

  private byte[] createMapEntryKey(String mapName, String entryKey) {
    return startKey(Kind.MAP_ENTRY)
        .writeString(mapName)
        .writeRaw(entryKey.getBytes(UTF_8))
        .toByteArray();
  }

  private byte[] createDueTimeKey(Trigger.Timer timer) {
    return startKey(Kind.TIMER_BY_DUE_TIME)
        .writeLong(timer.dueTime())
        .writeRaw(timer.name().getBytes(UTF_8))
        .toByteArray();
  }

  static String decodeSuffix(byte[] rowKey, int offset) {
    return new String(rowKey, offset, rowKey.length - offset, UTF_8);
  }
}
