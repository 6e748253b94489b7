package dev.dockslip.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key of a listing.
 *
 * @param position orders the entries of all partitions, as unsigned bytes. A scan from this
 *     position starts with this entry
 * @param state null unless the scan has {@link KeyScan.Detail#STATE}
 */
public record KeyEntry(String key, byte[] position, @Nullable State state) {

  /**
   * A key's state in its stored form, or a part of it.
   *
   * @param isContinuation whether this adds timers and map entries to the previous entry
   */
  public record State(
      boolean isContinuation,
      List<Response.NamedValue> values,
      List<Timer> timers,
      List<MapEntry> mapEntries) {}

  public record Timer(String name, long dueTimeMillis, byte[] payload) {}

  public record MapEntry(String mapName, String entryKey, byte[] value) {}

  /** Returns about the size of this entry in a frame. */
  public long measureBytes() {
    long byteCount = (long) key.length() + position.length;
    if (state != null) {
      for (Response.NamedValue value : state.values) {
        byteCount += value.name().length() + value.value().length;
      }
      for (Timer timer : state.timers) {
        byteCount += timer.name.length() + Long.BYTES + timer.payload.length;
      }
      for (MapEntry entry : state.mapEntries) {
        byteCount += entry.mapName.length() + entry.entryKey.length() + entry.value.length;
      }
    }
    return byteCount;
  }
}
