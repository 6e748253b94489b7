package dev.dockslip.benchmarks.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.SplittableRandom;

/**
 * The events of one run, numbered from 0. The key and id of an event depend only on the seed and
 * its sequence number, so any thread can generate or verify any event without shared state. The
 * first {@link #getKeyCount} events preload the keys, one each.
 */
public final class Workload {
  /** The keys with the lowest indexes are hubs, which make no calls. */
  public static final int HUB_KEY_COUNT = 10;

  public static final int MAX_KEY_COUNT = 100_000_000;
  public static final int SERVICE_LATENCY_MS = 20;

  private static final int EVENTS_PER_CALL = 100;
  private static final String KEY_PREFIX = "SHP-";
  private static final int KEY_DIGIT_COUNT = 8;
  private static final long GOLDEN_GAMMA = 0x9E37_79B9_7F4A_7C15L;

  private final long streamOffset;
  private final String eventIdPrefix;
  private final AliasTable keys;
  private final Variation variation;

  /** Creates a workload. {@link Distribution#HUB} has one key, whatever {@code keyCount} is. */
  public Workload(Distribution distribution, int keyCount, long seed) {
    this(distribution, keyCount, seed, new Variation());
  }

  /** Creates a workload that departs from the standard one. */
  public Workload(Distribution distribution, int keyCount, long seed, Variation variation) {
    this.variation = variation;
    if (keyCount <= HUB_KEY_COUNT || keyCount > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "key count %d must be between %d and %d"
              .formatted(keyCount, HUB_KEY_COUNT + 1, MAX_KEY_COUNT));
    }
    streamOffset = mixBits(seed);
    eventIdPrefix = "%08x-".formatted((int) streamOffset);
    keys = new AliasTable(distribution.computeWeights(keyCount, variation.hubShare));
  }

  public int getKeyCount() {
    return keys.size();
  }

  public int getKeyIndex(int sequence) {
    return sequence < keys.size() ? sequence : keys.sampleIndex(getRandomBits(sequence));
  }

  public String formatEventId(int sequence) {
    return eventIdPrefix + sequence;
  }

  /** Returns the sequence number in {@code eventId}, or -1 if the id is from another run. */
  public int parseSequence(String eventId) {
    return eventId.startsWith(eventIdPrefix)
        ? Integer.parseInt(eventId, eventIdPrefix.length(), eventId.length(), 10)
        : -1;
  }

  /** Returns the event's JSON, of about 200 bytes. Every preload event is a GPS ping. */
  public byte[] encodeEvent(int sequence, String key, long recordedAt) {
    SplittableRandom random = new SplittableRandom(getRandomBits(sequence));
    int percentile = sequence < keys.size() ? 0 : random.nextInt(100);
    StringBuilder json = new StringBuilder(256);
    json.append("{\"event_id\":\"").append(eventIdPrefix).append(sequence);
    json.append("\",\"shipment_id\":\"").append(key);
    if (percentile < 90) {
      json.append("\",\"type\":\"gps_ping\",\"lat\":").append(random.nextInt(25, 49));
      json.append('.').append(random.nextInt(100_000, 1_000_000));
      json.append(",\"lon\":").append(-random.nextInt(67, 124));
      json.append('.').append(random.nextInt(100_000, 1_000_000));
      json.append(",\"speed_kph\":").append(random.nextInt(120));
      json.append('.').append(random.nextInt(10));
      json.append(",\"heading\":").append(random.nextInt(360));
      json.append(",\"device_id\":\"DEV-").append(key, KEY_PREFIX.length(), key.length());
      json.append('"');
    } else if (percentile < 97) {
      json.append("\",\"type\":\"carrier_message\",\"carrier_id\":\"CAR-");
      json.append(random.nextInt(10_000));
      json.append("\",\"status\":\"in_transit\",\"text\":\"Driver reports arrival in ");
      json.append(random.nextInt(600)).append(" minutes\"");
    } else {
      json.append("\",\"type\":\"dock_scan\",\"facility_id\":\"FAC-");
      json.append(random.nextInt(10_000));
      json.append("\",\"dock_id\":\"DOCK-").append(random.nextInt(100));
      json.append("\",\"pallet_count\":").append(random.nextInt(1, 27));
    }
    variation.appendFields(json, sequence < keys.size(), random);
    json.append(",\"recorded_at\":").append(recordedAt).append('}');
    return json.toString().getBytes(UTF_8);
  }

  public static String formatKey(int keyIndex) {
    String digits = Integer.toString(keyIndex);
    return KEY_PREFIX + "0".repeat(KEY_DIGIT_COUNT - digits.length()) + digits;
  }

  public static int parseKeyIndex(String key) {
    return Integer.parseInt(key, KEY_PREFIX.length(), key.length(), 10);
  }

  /** Returns the checksum after an event. It depends on the order of the events. */
  public static long updateChecksum(long checksum, String eventId) {
    return checksum * 31 + eventId.hashCode();
  }

  /** Returns whether the event with {@code sequence} calls the service. */
  public boolean makesCall(int sequence, int keyIndex, String eventId) {
    return requiresCall(keyIndex, eventId, variation.alwaysCalls && sequence >= keys.size());
  }

  /** The handler's rule: one event in 100 or each that asks for it, and never on a hub. */
  public static boolean requiresCall(int keyIndex, String eventId, boolean needsHold) {
    return keyIndex >= HUB_KEY_COUNT
        && (needsHold || Math.floorMod(mixBits(eventId.hashCode()), EVENTS_PER_CALL) == 0);
  }

  private long getRandomBits(int sequence) {
    return mixBits(streamOffset + sequence * GOLDEN_GAMMA);
  }

  /** Returns the first output of a SplitMix64 generator that is seeded with {@code value}. */
  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
