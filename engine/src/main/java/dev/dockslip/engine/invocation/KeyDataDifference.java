package dev.dockslip.engine.invocation;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.message.JournalRecord.StateChange;
import dev.dockslip.protocol.message.JournalRecord.StateOperation;
import dev.dockslip.protocol.message.JournalRecord.TimerChange;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Translates what an invocation did to a {@link KeyData} back into changes of values, maps and
 * timers. Both lists are in a canonical order, which does not depend on the handler's.
 */
public final class KeyDataDifference {
  private final List<StateChange> stateChanges = new ArrayList<>();
  private final Map<String, byte[]> largeValues = new HashMap<>();
  private final Map<String, byte[]> previousLargeValues = new HashMap<>();
  private final SortedMap<String, TimerChange> timerChanges = new TreeMap<>();

  /**
   * Compares two results of {@link KeyData#writeTo}.
   *
   * @param previousData null if the key was empty, or its data is unknown
   * @param previousValues those rows of single values that are known from before the invocation
   * @param rowChanges the changes to the key's own rows
   */
  public KeyDataDifference(
      KeyId keyId,
      Invocation invocation,
      byte @Nullable [] previousData,
      byte[] data,
      List<RowChange> previousValues,
      List<RowChange> rowChanges) {
    previousValues.forEach(
        row -> previousLargeValues.put(keyId.getValueName(row.key()), requireNonNull(row.value())));
    KeyData previous =
        previousData == null
            ? new KeyData(keyId, RowReader.EMPTY)
            : new KeyData(keyId, RowReader.EMPTY, new ByteReader(previousData));
    KeyData current = new KeyData(keyId, RowReader.EMPTY, new ByteReader(data));
    int prefixLength = Table.KEY_DATA.startKey(keyId).getSize();
    for (RowChange change : rowChanges) {
      if (KeyId.isPointRowKey(change.key())) {
        addLargeValue(keyId.getValueName(change.key()), change.value());
      } else if (change.key().length == prefixLength) {
        stateChanges.add(new StateChange(StateOperation.DELETE_KEY, "", "", null, null));
        previous = new KeyData(keyId, RowReader.EMPTY);
      } else {
        addRowChange(change, prefixLength);
      }
    }
    compareValues(previous, current);
    compareInlineTimers(previous, current, invocation);
    timerChanges.remove(IdleExpiry.TIMER_NAME);
  }

  public List<StateChange> getStateChanges() {
    return stateChanges;
  }

  public List<TimerChange> getTimerChanges() {
    return List.copyOf(timerChanges.values());
  }

  private void addRowChange(RowChange change, int prefixLength) {
    byte[] key = change.key();
    byte[] value = change.value();
    ByteReader fields = new ByteReader(key, prefixLength, key.length - prefixLength);
    switch (fields.readEnum(KeyData.Kind.values())) {
      case LARGE_VALUE -> addLargeValue(fields.readString(), value);
      case MAP_ENTRY -> {
        StateOperation deletion =
            change.isPrefix() ? StateOperation.CLEAR_MAP : StateOperation.REMOVE_ENTRY;
        stateChanges.add(
            new StateChange(
                value == null ? deletion : StateOperation.PUT_ENTRY,
                fields.readString(),
                KeyData.decodeSuffix(key, fields.getOffset()),
                null,
                value));
      }
      case TIMER_BY_NAME -> {
        if (value == null) {
          addCancellation(fields.readString());
        } else {
          addTimer(Trigger.Timer.readFields(new ByteReader(value)));
        }
      }
      case TIMER_BY_DUE_TIME -> {}
    }
  }

  private void addLargeValue(String name, byte @Nullable [] value) {
    if (value != null) {
      largeValues.put(name, value);
    }
  }

  private byte @Nullable [] findValue(KeyData data, String name) {
    byte[] value = data.getValue(name);
    return value == null && data.getValueNames().contains(name)
        ? previousLargeValues.get(name)
        : value;
  }

  private void compareValues(KeyData previous, KeyData current) {
    Set<String> names = new TreeSet<>(previous.getValueNames());
    names.addAll(current.getValueNames());
    for (String name : names) {
      byte[] previousValue = findValue(previous, name);
      byte[] value =
          largeValues.containsKey(name) ? largeValues.get(name) : findValue(current, name);
      if (!current.getValueNames().contains(name)) {
        stateChanges.add(
            new StateChange(StateOperation.CLEAR_VALUE, name, "", previousValue, null));
      } else if (value != null && !Arrays.equals(value, previousValue)) {
        stateChanges.add(new StateChange(StateOperation.SET_VALUE, name, "", previousValue, value));
      }
    }
  }

  private void compareInlineTimers(KeyData previous, KeyData current, Invocation invocation) {
    if (invocation.trigger() instanceof Trigger.Timer fired && !invocation.redriven()) {
      previous.removeTimer(fired.name());
      timerChanges.computeIfPresent(
          fired.name(), (_, change) -> change.cancelled() ? null : change);
    }
    for (Trigger.Timer timer : previous.listTimers(Integer.MAX_VALUE)) {
      if (current.getTimer(timer.name()) == null && !timerChanges.containsKey(timer.name())) {
        addCancellation(timer.name());
      }
    }
    for (Trigger.Timer timer : current.listTimers(Integer.MAX_VALUE)) {
      Trigger.Timer previousTimer = previous.getTimer(timer.name());
      if (previousTimer == null
          || previousTimer.dueTime() != timer.dueTime()
          || !Arrays.equals(previousTimer.payload(), timer.payload())) {
        addTimer(timer);
      } else {
        timerChanges.remove(timer.name()); // It may have had a row of its own in between.
      }
    }
  }

  private void addTimer(Trigger.Timer timer) {
    timerChanges.put(
        timer.name(), new TimerChange(timer.name(), false, timer.dueTime(), timer.payload()));
  }

  private void addCancellation(String name) {
    timerChanges.put(name, new TimerChange(name, true, 0, RowWriter.EMPTY_VALUE));
  }
}
