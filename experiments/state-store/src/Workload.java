package dev.dockslip.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Keys of 25 bytes drawn from Zipf 0.7, and JSON values of about 430 bytes. */
final class Workload {
  private static final byte[] KEY_TEMPLATE = "\0shipment\0SHP-00000000\0st".getBytes(UTF_8);
  private static final String VALUE_FORMAT =
      """
      {"event_count":%d,"checksum":%d,"status":"in_transit","carrier_id":"CAR-%d",\
      "last_position":{"lat":%.6f,"lon":%.6f,"speed_kph":%.1f,"heading":%d},\
      "device_id":"DEV-%d","last_event_id":"%x","recorded_at":%d,"facility_id":"FAC-%d",\
      "dock_id":"D%d","pallet_count":%d,"hold_id":"%x","timers":{"check-in":%d},\
      "previous_record":%d,"invocation_id":%d}""";

  final SplittableRandom random = new SplittableRandom();
  private final int keyCount;
  private final byte[][] values;

  Workload(int keyCount, int valueCount) {
    this.keyCount = keyCount;
    values = new byte[valueCount][];
    Arrays.setAll(values, _ -> createValue());
  }

  int drawKeyIndex() {
    return (int) (keyCount * Math.pow(random.nextDouble(), 1 / 0.3));
  }

  byte[] drawValue() {
    return values[random.nextInt(values.length)];
  }

  /** Scatters the indexes, so that frequent keys are not neighbours. */
  static byte[] createKey(int index) {
    byte[] key = KEY_TEMPLATE.clone();
    int number = (int) (index * 48_271_003L % 100_000_000);
    for (int offset = 21; offset >= 14; offset--, number /= 10) {
      key[offset] = (byte) ('0' + number % 10);
    }
    return key;
  }

  private byte[] createValue() {
    long time = 1_800_000_000_000L + random.nextInt(10_000_000);
    return VALUE_FORMAT
        .formatted(
            random.nextInt(2000), random.nextLong(), random.nextInt(500),
            random.nextDouble(25, 49), random.nextDouble(-124, -67), random.nextDouble(120),
            random.nextInt(360), random.nextInt(1_000_000), random.nextLong(), time,
            random.nextInt(900), random.nextInt(40), random.nextInt(30), random.nextLong(),
            time + 7_200_000, random.nextInt(), random.nextInt())
        .getBytes(UTF_8);
  }
}
