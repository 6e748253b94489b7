package dev.dockslip.engine.invocation;

import static dev.dockslip.engine.key.RowDictionary.NO_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.invocation.InlineValues.Location;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.RowDictionary;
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

  /** The flags with which the inline part starts. Up to format 3, there is only the first. */
  private static final int HAS_OWN_ROWS = 1;

  private static final int HAS_SECTIONS = 1 << 1;
  private static final int HAS_OVERFLOW_TIMER = 1 << 2;

  /** Bounds what one invocation adds to the dictionary. */
  private static final int MAX_LITERAL_COUNT = 32;

  /** What was written in full, because the dictionary lacked it. */
  public record Literals(List<String> names, List<byte[]> values) {}

  private final KeyId keyId;
  private final RowTransaction rows;
  private RowDictionary dictionary;
  private InlineValues values;
  private InlineTimers inlineTimers;

  /** The earliest timer outside the main row, without its payload. */
  private Trigger.@Nullable Timer firstOverflowTimer;

  private boolean hasOwnRows;

  /**
   * The inline part as format 3 or earlier wrote it, until it changes. A journal read undoes only
   * the changes within records, so a save outside one must keep these bytes.
   */
  private byte @Nullable [] format3Bytes;

  private @Nullable Literals literals;

  /** False only if the attributes are those of the stored row. */
  public boolean mayHaveChangedAttributes;

  /** Creates the data of a new key, which refers to no dictionary. */
  public KeyData(KeyId keyId, RowReader base) {
    this(keyId, base, RowDictionary.EMPTY);
  }

  /** Creates the data of a new key. */
  public KeyData(KeyId keyId, RowReader base, RowDictionary dictionary) {
    this.keyId = keyId;
    this.dictionary = dictionary;
    rows = new RowTransaction(base);
    values = new InlineValues();
    inlineTimers = new InlineTimers();
  }

  /** Reads data that refers to no dictionary, such as {@link #encodeWithoutDictionary}. */
  public KeyData(KeyId keyId, RowReader base, ByteReader reader) {
    this(keyId, base, RowDictionary.EMPTY, reader);
  }

  /** Reads what {@link #writeTo} wrote. The array of {@code reader} must not change afterwards. */
  public KeyData(KeyId keyId, RowReader base, RowDictionary dictionary, ByteReader reader) {
    this.keyId = keyId;
    this.dictionary = dictionary;
    rows = new RowTransaction(base);
    int startOffset = reader.getOffset();
    int flags = reader.readByte();
    boolean hasSections = (flags & HAS_SECTIONS) != 0;
    hasOwnRows = (flags & HAS_OWN_ROWS) != 0;
    boolean hasOverflowTimer =
        hasSections ? (flags & HAS_OVERFLOW_TIMER) != 0 : reader.readBoolean();
    firstOverflowTimer = hasOverflowTimer ? Trigger.Timer.readFields(reader) : null;
    inlineTimers = hasSections ? new InlineTimers(reader) : new InlineTimers();
    values = hasSections ? new InlineValues(reader) : new InlineValues();
    if (!hasSections) {
      readFormat3Lists(reader);
      format3Bytes = reader.copySince(startOffset);
    }
  }

  private void readFormat3Lists(ByteReader reader) {
    reader.readList(Trigger.Timer::readFields).forEach(this::appendTimer);
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      String name = reader.readString();
      Location location = reader.readEnum(InlineValues.LOCATIONS);
      putValue(
          null,
          name,
          location,
          location == Location.INLINE ? reader.readBytes() : RowWriter.EMPTY_VALUE);
    }
  }

  /** Writes the inline part. {@link #getRows} has the changes to the rest. */
  public void writeTo(ByteWriter writer) {
    if (format3Bytes != null) {
      writer.writeRaw(format3Bytes);
      return;
    }
    writer.writeByte(
        HAS_SECTIONS
            | (hasOwnRows ? HAS_OWN_ROWS : 0)
            | (firstOverflowTimer != null ? HAS_OVERFLOW_TIMER : 0));
    if (firstOverflowTimer != null) {
      firstOverflowTimer.writeFields(writer);
    }
    inlineTimers.writeTo(writer);
    values.writeTo(writer);
  }

  public byte[] encodeInlinePart() {
    ByteWriter writer = new ByteWriter();
    writeTo(writer);
    return writer.toByteArray();
  }

  /** Like {@link #encodeInlinePart}, with every name and schema in full. */
  public byte[] encodeWithoutDictionary() {
    KeyData copy = new KeyData(keyId, RowReader.EMPTY);
    copy.hasOwnRows = hasOwnRows;
    copy.firstOverflowTimer = firstOverflowTimer;
    listInlineTimers().forEach(copy::appendTimer);
    for (String name : getValueNames()) {
      InlineValues.Entry entry = requireNonNull(findValue(name));
      Location location = entry.location();
      copy.putValue(
          null,
          name,
          location,
          location == Location.INLINE
              ? values.copyValue(entry, dictionary)
              : RowWriter.EMPTY_VALUE);
    }
    return copy.encodeInlinePart();
  }

  public RowDictionary getDictionary() {
    return dictionary;
  }

  /** Makes later writes use {@code extended}, which is a later state of the dictionary. */
  public void setDictionary(RowDictionary extended) {
    dictionary = extended;
  }

  /**
   * Returns and forgets the first few literals that have been written, or null if there are none.
   */
  public @Nullable Literals takeLiterals() {
    Literals taken = literals;
    literals = null;
    return taken;
  }

  /** Returns an action that undoes all changes from now on. */
  Runnable createRollback() {
    byte[] inlinePart = encodeInlinePart();
    RowTransaction savedRows = new RowTransaction(RowReader.EMPTY);
    rows.applyTo(savedRows);
    return () -> {
      KeyData saved = new KeyData(keyId, RowReader.EMPTY, dictionary, new ByteReader(inlinePart));
      hasOwnRows = saved.hasOwnRows;
      firstOverflowTimer = saved.firstOverflowTimer;
      inlineTimers = saved.inlineTimers;
      values = saved.values;
      format3Bytes = saved.format3Bytes;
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
    mayHaveChangedAttributes = true;
    if (hasOwnRows) {
      rows.deletePrefix(Table.KEY_DATA.startKey(keyId).toByteArray());
    }
    listValueRowKeys().forEach(rows::delete);
    values = new InlineValues();
    inlineTimers = new InlineTimers();
    firstOverflowTimer = null;
    hasOwnRows = false;
    format3Bytes = null;
  }

  public List<String> getValueNames() {
    return values.listNames(dictionary);
  }

  /** Returns the keys of the point rows that hold single values. */
  public List<byte[]> listValueRowKeys() {
    return getValueNames().stream()
        .filter(name -> requireNonNull(findValue(name)).location() == Location.POINT_ROW)
        .map(keyId::createValueRowKey)
        .toList();
  }

  public byte @Nullable [] getValue(String name) {
    InlineValues.Entry entry = findValue(name);
    if (entry == null) {
      return null;
    }
    return entry.location() == Location.INLINE
        ? values.copyValue(entry, dictionary)
        : rows.get(createRowKey(name, entry.location()));
  }

  void setValue(String name, byte[] bytes) {
    InlineValues.Entry entry = findValue(name);
    if (entry != null) {
      deleteRow(name, entry.location());
    } else if (values.getCount() == Limits.MAX_VALUE_STATE_COUNT) {
      throw new IllegalArgumentException(
          "state '"
              + name
              + "' exceeds the limit of "
              + Limits.MAX_VALUE_STATE_COUNT
              + " value states per key");
    }
    boolean isInline = bytes.length <= MAX_INLINE_VALUE_BYTES;
    putValue(entry, name, isInline ? Location.INLINE : Location.POINT_ROW, bytes);
    if (!isInline) {
      rows.put(keyId.createValueRowKey(name), bytes);
    }
    format3Bytes = null;
  }

  void removeValue(String name) {
    InlineValues.Entry entry = findValue(name);
    if (entry != null) {
      deleteRow(name, entry.location());
      values.remove(entry);
      format3Bytes = null;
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

  /** Returns the names of up to {@code maxCount} maps that have entries, with one seek each. */
  public List<String> listMapNames(int maxCount) {
    byte[] prefix = startKey(Kind.MAP_ENTRY).toByteArray();
    List<String> names = new ArrayList<>();
    byte[] start = prefix;
    while (hasOwnRows && names.size() < maxCount) {
      List<Map.Entry<byte[], byte[]>> found = rows.scan(prefix, start, 1, 0);
      if (found.isEmpty()) {
        break;
      }
      byte[] rowKey = found.getFirst().getKey();
      names.add(new ByteReader(rowKey, prefix.length, rowKey.length - prefix.length).readString());
      // No entry key has this byte, because UTF-8 does not use it.
      start = startKey(Kind.MAP_ENTRY).writeString(names.getLast()).writeByte(0xFF).toByteArray();
    }
    return names;
  }

  /** Returns whether an entry follows the last one of {@code page}. */
  public boolean hasMapEntriesAfter(String mapName, List<Response.NamedValue> page) {
    return !page.isEmpty() && !getMapEntries(mapName, page.getLast().name() + '\0', 1, 0).isEmpty();
  }

  public Trigger.@Nullable Timer getTimer(String name) {
    int index = inlineTimers.findIndex(name, dictionary.findNameId(name));
    return index >= 0 ? inlineTimers.get(index, dictionary) : getOverflowTimer(name);
  }

  void setTimer(Trigger.Timer timer) {
    format3Bytes = null;
    int nameId = findWrittenNameId(timer.name());
    int index = inlineTimers.findIndex(timer.name(), nameId);
    if (index < 0) {
      removeOverflowTimer(timer.name());
    }
    if (inlineTimers.tryPut(index, timer, nameId, dictionary)) {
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
    format3Bytes = null;
    int index = inlineTimers.findIndex(name, dictionary.findNameId(name));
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
        : inlineTimers.get(inlineTimers.findFirstIndex(), dictionary);
  }

  /** Returns the earliest {@code maxCount} timers, some without their payload. */
  public List<Trigger.Timer> listTimers(int maxCount) {
    List<Trigger.Timer> timers = listInlineTimers();
    timers.addAll(scanOverflowTimers(maxCount));
    return timers.stream()
        .sorted(Comparator.comparingLong(Trigger.Timer::dueTime))
        .limit(maxCount)
        .toList();
  }

  List<Trigger.Timer> listInlineTimers() {
    List<Trigger.Timer> timers = new ArrayList<>();
    for (int index = 0; index < inlineTimers.getCount(); index++) {
      timers.add(inlineTimers.get(index, dictionary));
    }
    return timers;
  }

  private void appendTimer(Trigger.Timer timer) {
    inlineTimers.insert(inlineTimers.getCount(), timer, findWrittenNameId(timer.name()));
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

  private InlineValues.@Nullable Entry findValue(String name) {
    return values.findEntry(name, dictionary.findNameId(name));
  }

  /** Replaces the value of {@code replaced}, or appends one if that is null. */
  private void putValue(
      InlineValues.@Nullable Entry replaced, String name, Location location, byte[] bytes) {
    int schemaId = NO_ID;
    if (location == Location.INLINE) {
      schemaId = replaced == null ? NO_ID : replaced.schemaId();
      if (schemaId == NO_ID || !dictionary.hasSchema(bytes, schemaId)) {
        schemaId = dictionary.findSchemaId(bytes);
      }
      if (schemaId == NO_ID) {
        addLiteral(getLiterals().values(), bytes);
      }
    }
    int nameId =
        replaced != null && replaced.nameId() != NO_ID
            ? replaced.nameId()
            : findWrittenNameId(name);
    values.put(replaced, name, nameId, location, bytes, schemaId, dictionary);
  }

  private int findWrittenNameId(String name) {
    int nameId = dictionary.findNameId(name);
    if (nameId == NO_ID) {
      addLiteral(getLiterals().names(), name);
    }
    return nameId;
  }

  private Literals getLiterals() {
    if (literals == null) {
      literals = new Literals(new ArrayList<>(), new ArrayList<>());
    }
    return literals;
  }

  private static <T> void addLiteral(List<T> list, T literal) {
    if (list.size() < MAX_LITERAL_COUNT) {
      list.add(literal);
    }
  }

  private void deleteRow(String name, Location location) {
    if (location != Location.INLINE) {
      rows.delete(createRowKey(name, location));
    }
  }

  private byte[] createRowKey(String name, Location location) {
    return location == Location.POINT_ROW
        ? keyId.createValueRowKey(name)
        : createNamedKey(Kind.LARGE_VALUE, name);
  }

  private void putOwnRow(byte[] key, byte[] value) {
    hasOwnRows = true;
    format3Bytes = null;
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
