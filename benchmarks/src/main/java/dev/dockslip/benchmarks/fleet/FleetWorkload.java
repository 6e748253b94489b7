package dev.dockslip.benchmarks.fleet;

import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.benchmarks.fleet.application.FleetRules;
import dev.dockslip.benchmarks.fleet.application.Load;
import dev.dockslip.benchmarks.fleet.application.ShipmentIds;
import dev.dockslip.benchmarks.workload.AliasTable;
import dev.dockslip.benchmarks.workload.GeneratorId;
import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.ServiceName;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The events of one fleet run, numbered from 0. Apart from its times, an event depends only on the
 * seed and its sequence number, so any thread can generate or verify it. The first events book one
 * shipment in each {@linkplain Turnover slot}.
 *
 * <p>With n generators, each has every nth slot and shipment of the run, and numbers its own from
 * 0.
 */
public final class FleetWorkload {
  public static final int DEFAULT_KEY_COUNT = 4_000_000;
  public static final int DEFAULT_TIMERS_PER_KEY = 10;

  /** A read of a key returns no more timers. */
  public static final int MAX_TIMERS_PER_KEY = 100;

  private static final int EVENTS_PER_FIRING = 30;
  private static final int TEXT_LATENCY_MS = 150;
  private static final int TEXT_LIMIT_FACTOR = 4;

  /** Keeps the few keys of a small run from doing nothing but fire and wait for texts. */
  private static final long MIN_FIRING_INTERVAL_MS = 1_000;

  /** The independent streams of random numbers. */
  private enum RandomStream {
    SLOT,
    EVENT_TYPE,
    EVENT_FIELDS,
    LOAD,
    DEVICE,
    BOOKING,
    MILESTONES
  }

  private final GeneratorId generator;
  private final double eventShare;
  private final int keyCount;
  private final int milestoneCount;
  private final FleetOptions options;
  private final long streamOffset;
  private final EventIds eventIds;
  private final AliasTable slots;
  private final Turnover turnover;
  private final FleetRules rules;

  /** The mean time between two firings of one shipment. */
  private final long firingIntervalMs;

  /**
   * Creates a workload whose firings are in proportion to {@code nominalRate} events per second.
   *
   * @param allWeights the relative event rate of each live key of all generators
   */
  public FleetWorkload(
      double[] allWeights,
      int timersPerKey,
      int nominalRate,
      long seed,
      FleetOptions options,
      GeneratorId generator) {
    this.options = options;
    this.generator = generator;
    double[] slotWeights = new double[generator.countOwnNumbers(allWeights.length)];
    if (slotWeights.length <= Workload.HUB_KEY_COUNT) {
      throw new IllegalArgumentException(
          "--keys is %d; expected over %d for each of %d generators"
              .formatted(allWeights.length, Workload.HUB_KEY_COUNT, generator.count()));
    }
    Arrays.setAll(slotWeights, slot -> allWeights[slot * generator.count() + generator.index()]);
    eventShare = Arrays.stream(slotWeights).sum() / Arrays.stream(allWeights).sum();
    keyCount = slotWeights.length;
    milestoneCount = timersPerKey - 1;
    streamOffset = Workload.mixBits(seed + ((long) generator.index() << Integer.SIZE));
    eventIds = new EventIds(streamOffset);
    slots = new AliasTable(slotWeights);
    turnover = new Turnover(keyCount, options.turnoverKeyCount);
    firingIntervalMs =
        Math.max(
            MIN_FIRING_INTERVAL_MS, 1_000L * allWeights.length * EVENTS_PER_FIRING / nominalRate);
    rules =
        new FleetRules(
            firingIntervalMs * milestoneCount,
            !options.omitsCalls,
            Math.ceilDiv(
                TEXT_LIMIT_FACTOR * nominalRate,
                EVENTS_PER_FIRING * FleetRules.FIRINGS_PER_TEXT * generator.count()),
            options.largeValueBytes > 0,
            options.maxListLength,
            generator.count(),
            options.consumerCount,
            options.hubCallInterval,
            options.laneCount);
  }

  public GeneratorId getGeneratorId() {
    return generator;
  }

  /** Returns this generator's fraction of all events. */
  double getEventShare() {
    return eventShare;
  }

  /** Returns the key of this generator's shipment with {@code shipmentNumber}. */
  public String formatKey(int shipmentNumber) {
    return ShipmentIds.formatKey(shipmentNumber * generator.count() + generator.index());
  }

  /** Returns the number of the shipment with {@code key}, or -1 if another generator has it. */
  public int parseShipmentNumber(String key) {
    int number = ShipmentIds.parseShipmentNumber(key);
    return number % generator.count() == generator.index() ? number / generator.count() : -1;
  }

  public int getClockToleranceMs() {
    return options.clockToleranceMs;
  }

  /** Returns the number of live shipments. */
  public int getKeyCount() {
    return keyCount;
  }

  /** Returns the number of a shipment's timers other than its check-in. */
  public int getMilestoneCount() {
    return milestoneCount;
  }

  int getReadBackInterval() {
    return options.readBackInterval;
  }

  public FleetRules getRules() {
    return rules;
  }

  public Map<ServiceName, Behavior> getServiceBehaviors() {
    return Map.of(
        ServiceName.PAYMENTS,
        Behavior.HEALTHY.withLatencyMs(Workload.SERVICE_LATENCY_MS),
        ServiceName.TEXTS,
        Behavior.HEALTHY
            .withLatencyMs(TEXT_LATENCY_MS)
            .withMaxRatePerSecond(rules.maxTextsPerSecond() * rules.consumerCount()));
  }

  public String formatEventId(int sequence) {
    return eventIds.formatEventId(sequence);
  }

  /** Returns the sequence number of {@code eventId}, or -1 if the id is from another run. */
  public int parseSequence(String eventId) {
    return eventIds.parseSequence(eventId);
  }

  int getSlot(int sequence) {
    if (sequence < keyCount) {
      return sequence;
    }
    return isDelivery(sequence) || isBooking(sequence)
        ? turnover.getSlot(countTurnoversBefore(sequence))
        : slots.sampleIndex(getRandomBits(RandomStream.SLOT, sequence));
  }

  public int getShipmentNumber(int sequence) {
    return turnover.getShipmentNumber(getSlot(sequence), countTurnoversBefore(sequence + 1));
  }

  /** Returns the event with {@code sequence}, whose shipment has {@code key}. */
  public FleetEvent createEvent(int sequence, String key, long recordedAt) {
    int shipmentNumber = parseShipmentNumber(key);
    if (isBooking(sequence)) {
      return createBooking(shipmentNumber, recordedAt);
    }
    String eventId = formatEventId(sequence);
    if (isDelivery(sequence)) {
      return new FleetEvent.Delivery(eventId, recordedAt);
    }
    RandomValues values = createValues(RandomStream.EVENT_FIELDS, sequence);
    int percentile = Math.floorMod(getRandomBits(RandomStream.EVENT_TYPE, sequence), 100);
    if (percentile < 90) {
      return values.drawPing(eventId, key, createDeviceId(shipmentNumber), recordedAt);
    }
    Load load = createLoad(shipmentNumber);
    return percentile < 97
        ? values.drawMessage(eventId, key, load, recordedAt)
        : values.drawScan(eventId, key, load, recordedAt);
  }

  public FleetEvent.Booking createBooking(int shipmentNumber, long bookedAt) {
    int sequence =
        shipmentNumber < keyCount
            ? shipmentNumber
            : keyCount + (shipmentNumber - keyCount + 1) * options.turnoverInterval - 1;
    RandomValues values = createValues(RandomStream.BOOKING, shipmentNumber);
    return new FleetEvent.Booking(
        formatEventId(sequence),
        createLoad(shipmentNumber),
        createDeviceId(shipmentNumber),
        values.drawPosition(),
        IntStream.range(0, milestoneCount)
            .mapToObj(index -> bookedAt + computeFiringDelayMs(shipmentNumber, index))
            .toList(),
        values.drawDocuments(options.untouchedValueCount),
        rules.revisesManifest() ? values.drawManifest(options.largeValueBytes) : null,
        bookedAt);
  }

  public Load createLoad(int shipmentNumber) {
    return createValues(RandomStream.LOAD, shipmentNumber).drawLoad();
  }

  /**
   * Returns the time from a shipment's booking until its firing with {@code firingIndex} is due.
   * Each firing interval holds one, at a random time, so the fleet's firing rate is constant
   * whenever its shipments were booked.
   */
  public long computeFiringDelayMs(int shipmentNumber, int firingIndex) {
    long bits =
        Workload.mixBits(
            getRandomBits(RandomStream.MILESTONES, shipmentNumber) + firingIndex % milestoneCount);
    return firingIndex * firingIntervalMs + Math.floorMod(bits, firingIntervalMs);
  }

  private String createDeviceId(int shipmentNumber) {
    return createValues(RandomStream.DEVICE, shipmentNumber).drawId("DEV-");
  }

  /** A turnover is the last two events of its interval: a delivery, then a booking. */
  private int countTurnoversBefore(int sequence) {
    return Math.max(0, sequence - keyCount) / options.turnoverInterval;
  }

  private boolean isBooking(int sequence) {
    return sequence < keyCount || (sequence - keyCount + 1) % options.turnoverInterval == 0;
  }

  private boolean isDelivery(int sequence) {
    return sequence >= keyCount && isBooking(sequence + 1);
  }

  private RandomValues createValues(RandomStream stream, int index) {
    return new RandomValues(getRandomBits(stream, index));
  }

  private long getRandomBits(RandomStream stream, int index) {
    return Workload.mixBits(streamOffset + ((long) stream.ordinal() << Integer.SIZE) + index);
  }
}
