package dev.dockslip.benchmarks.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The events of one run, numbered from 0. The key and id of an event depend only on the seed and
 * its sequence number, so any thread can generate or verify any event without shared state. The
 * first events preload the keys, one each. With several generators, each has the workload of one
 * {@link Shard}.
 */
public final class Workload implements EventSource {
  /** The keys with the lowest indexes are hubs, which make no calls. */
  public static final int HUB_KEY_COUNT = 10;

  public static final int DEFAULT_KEY_COUNT = 1_000_000;
  public static final int MAX_KEY_COUNT = 100_000_000;
  public static final int SERVICE_LATENCY_MS = 20;
  public static final Duration REMINDER_DELAY = Duration.ofSeconds(5);

  private static final int EVENTS_PER_CALL = 100;
  private static final String KEY_PREFIX = "SHP-";
  private static final int KEY_DIGIT_COUNT = 8;
  private static final long GOLDEN_GAMMA = 0x9E37_79B9_7F4A_7C15L;

  private final long streamOffset;
  private final String eventIdPrefix;
  private final AliasTable keys;
  private final Variation variation;
  private final Shard shard;
  private final int[] keyIndexes;
  private final double eventShare;

  /** Creates a workload. {@link Distribution#HUB} has one key, whatever {@code keyCount} is. */
  public Workload(Distribution distribution, int keyCount, long seed) {
    this(distribution, keyCount, seed, new Variation(), Shard.ALL_KEYS);
  }

  /** Creates a workload that departs from the standard one. */
  public Workload(
      Distribution distribution, int keyCount, long seed, Variation variation, Shard shard) {
    this.variation = variation;
    this.shard = shard;
    if (keyCount <= HUB_KEY_COUNT || keyCount > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "key count %d must be between %d and %d"
              .formatted(keyCount, HUB_KEY_COUNT + 1, MAX_KEY_COUNT));
    }
    streamOffset = mixBits(seed + ((long) shard.index() << Integer.SIZE));
    eventIdPrefix = "%08x-".formatted((int) streamOffset);
    double[] weights = distribution.computeWeights(keyCount, variation);
    keyIndexes = IntStream.range(0, weights.length).filter(shard::containsKey).toArray();
    if (keyIndexes.length == 0) {
      throw new IllegalArgumentException(
          "generator %d of %d has none of the %d keys"
              .formatted(shard.index(), shard.count(), weights.length));
    }
    double[] shardWeights = new double[weights.length];
    Arrays.stream(keyIndexes).forEach(keyIndex -> shardWeights[keyIndex] = weights[keyIndex]);
    eventShare = Arrays.stream(shardWeights).sum() / Arrays.stream(weights).sum();
    keys = new AliasTable(shardWeights);
  }

  /** Returns the number of keys in all shards. */
  @Override
  public int getKeyCount() {
    return keys.size();
  }

  /** Returns the indexes of this shard's keys. The caller must not change the array. */
  public int[] getKeyIndexes() {
    return keyIndexes;
  }

  public Shard getShard() {
    return shard;
  }

  @Override
  public double getEventShare() {
    return eventShare;
  }

  public Variation getVariation() {
    return variation;
  }

  /** Returns the map entry that the event increments, or null if there is none. */
  public @Nullable String findPalletId(int sequence) {
    return variation.usesMap() && !isPreload(sequence)
        ? "PAL-" + Math.floorMod(mixBits(getRandomBits(sequence) + 1), variation.mapEntryCount)
        : null;
  }

  /** Returns the number of events, from the first, that create the keys. */
  public int getPreloadCount() {
    return keyIndexes.length;
  }

  @Override
  public String getKey(int sequence) {
    return formatKey(getKeyIndex(sequence));
  }

  @Override
  public int getKeyIndex(int sequence) {
    return isPreload(sequence) ? keyIndexes[sequence] : keys.sampleIndex(getRandomBits(sequence));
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
  @Override
  public byte[] encodeEvent(int sequence, String key, long recordedAt) {
    SplittableRandom random = new SplittableRandom(getRandomBits(sequence));
    int percentile = isPreload(sequence) ? 0 : random.nextInt(100);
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
    variation.appendFields(json, isPreload(sequence), findPalletId(sequence), random);
    if (variation.reminderInterval > 0 && setsReminder(sequence, parseKeyIndex(key))) {
      json.append(",\"needs_reminder\":true");
    }
    if (shard.index() > 0) {
      json.append(",\"generator_index\":").append(shard.index());
    }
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

  /** Returns a hash whose sums are unlikely to collide. */
  public static long hashText(String text) {
    return mixBits(text.hashCode());
  }

  /**
   * Returns the stored call result after an asynchronous one. It does not depend on their order.
   */
  public static String addCallResult(@Nullable String stored, String result) {
    return Long.toString((stored == null ? 0 : Long.parseLong(stored)) + hashText(result));
  }

  /** Returns whether the event with {@code sequence} calls the service. */
  public boolean makesCall(int sequence, int keyIndex, String eventId) {
    return requiresCall(keyIndex, eventId, variation.alwaysCalls && !isPreload(sequence));
  }

  @Override
  public boolean makesCall(int sequence, String key) {
    return makesCall(sequence, parseKeyIndex(key), formatEventId(sequence));
  }

  @Override
  public boolean setsReminder(int sequence, int keyIndex) {
    return variation.reminderInterval > 0
        && sequence % variation.reminderInterval == 0
        && keyIndex >= HUB_KEY_COUNT
        && !isPreload(sequence);
  }

  /** The handler's rule: one event in 100 or each that asks for it, and never on a hub. */
  public static boolean requiresCall(int keyIndex, String eventId, boolean needsHold) {
    return keyIndex >= HUB_KEY_COUNT
        && (needsHold || Math.floorMod(hashText(eventId), EVENTS_PER_CALL) == 0);
  }

  private boolean isPreload(int sequence) {
    return sequence < keyIndexes.length;
  }

  private long getRandomBits(int sequence) {
    return mixBits(streamOffset + sequence * GOLDEN_GAMMA);
  }

  /** Returns the first output of a SplitMix64 generator that is seeded with {@code value}. */
  public static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
