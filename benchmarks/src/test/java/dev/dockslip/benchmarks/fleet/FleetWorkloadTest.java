package dev.dockslip.benchmarks.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.benchmarks.fleet.application.ShipmentIds;
import dev.dockslip.benchmarks.fleet.application.ShipmentState;
import dev.dockslip.benchmarks.workload.Distribution;
import dev.dockslip.benchmarks.workload.GeneratorId;
import dev.dockslip.benchmarks.workload.Variation;
import dev.dockslip.benchmarks.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class FleetWorkloadTest {
  private static final int KEY_COUNT = 30_000;
  private static final int EVENT_COUNT = 100_000;

  private final FleetOptions options = new FleetOptions();

  @Test
  void eventTypesHaveTheirShares() {
    FleetWorkload workload = createWorkload(KEY_COUNT);
    Map<Class<?>, Long> counts =
        IntStream.range(KEY_COUNT, KEY_COUNT + EVENT_COUNT)
            .mapToObj(sequence -> createEvent(workload, sequence))
            .collect(Collectors.groupingBy(FleetEvent::getClass, Collectors.counting()));

    assertThat(counts.get(FleetEvent.GpsPing.class)).isCloseTo(90_000, withinPercentage(1));
    assertThat(counts.get(FleetEvent.CarrierMessage.class)).isCloseTo(7_000, withinPercentage(5));
    assertThat(counts.get(FleetEvent.DockScan.class)).isCloseTo(3_000, withinPercentage(5));
    assertThat(counts.get(FleetEvent.Delivery.class)).isEqualTo(EVENT_COUNT / 500);
    assertThat(counts.get(FleetEvent.Booking.class)).isEqualTo(EVENT_COUNT / 500);
  }

  @Test
  void valuesHaveTheirSizesAsJson() {
    FleetWorkload workload = createWorkload(KEY_COUNT);
    FleetEvent event = createEvent(workload, KEY_COUNT);
    ShipmentState state = new ShipmentState();
    IntStream.range(0, 20).forEach(_ -> state.applyEvent(ShipmentIds.formatKey(1), event));
    state.checkInDueAt = event.recordedAt();

    assertThat(measureJson(event)).isCloseTo(200, withinPercentage(10));
    assertThat(measureJson(state)).isCloseTo(300, withinPercentage(10));
    assertThat(measureJson(state.createEventUpdate(null))).isCloseTo(100, withinPercentage(10));
    assertThat(measureJson(workload.createLoad(1))).isCloseTo(800, withinPercentage(5));
  }

  @Test
  void firingsAndTextsHaveConstantRatesAcrossPeriods() {
    FleetWorkload workload = createWorkload(KEY_COUNT);
    int[] firingsBySecond = new int[(int) (2 * workload.getRules().milestonePeriodMs() / 1_000)];
    int textCount = 0;
    for (int number = 0; number < KEY_COUNT; number++) {
      for (int index = 0; index < 2 * workload.getMilestoneCount(); index++) {
        long dueAt = workload.computeFiringDelayMs(number, index);
        firingsBySecond[(int) (dueAt / 1_000)]++;
        textCount += workload.getRules().requiresText(ShipmentIds.formatKey(number), dueAt) ? 1 : 0;
      }
    }

    assertThat(Arrays.stream(firingsBySecond)).allMatch(count -> Math.abs(count - 5_000) < 300);
    assertThat(textCount / firingsBySecond.length).isCloseTo(200, withinPercentage(5));
    assertThat(workload.getRules().maxTextsPerSecond()).isEqualTo(800);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1_000})
  void eventsReachOnlyLiveShipmentsThroughManyTurnoverCycles(int turnoverKeyCount) {
    options.turnoverInterval = 5;
    options.turnoverKeyCount = turnoverKeyCount;
    FleetWorkload workload = createWorkload(100);
    Map<Integer, Integer> slotsByLiveShipment = new HashMap<>();
    int bookingCount = 0;
    for (int sequence = 0; sequence < 10_000; sequence++) {
      int number = workload.getShipmentNumber(sequence);
      FleetEvent event = createEvent(workload, sequence);
      assertThat(workload.parseSequence(event.eventId())).isEqualTo(sequence);
      if (event instanceof FleetEvent.Booking) {
        assertThat(number).isEqualTo(bookingCount++);
        slotsByLiveShipment.put(number, workload.getSlot(sequence));
      }
      assertThat(slotsByLiveShipment).containsEntry(number, workload.getSlot(sequence));
      if (event instanceof FleetEvent.Delivery) {
        slotsByLiveShipment.remove(number);
      }
    }

    assertThat(slotsByLiveShipment).hasSize(100);
    assertThat(slotsByLiveShipment.keySet())
        .filteredOn(number -> number >= 100)
        .hasSize(Math.min(turnoverKeyCount, 100 - Workload.HUB_KEY_COUNT));
  }

  private FleetWorkload createWorkload(int keyCount) {
    return new FleetWorkload(
        Distribution.SKEWED.computeWeights(keyCount, new Variation()),
        10,
        150_000,
        1,
        options,
        GeneratorId.SINGLE);
  }

  private static FleetEvent createEvent(FleetWorkload workload, int sequence) {
    return workload.createEvent(
        sequence, ShipmentIds.formatKey(workload.getShipmentNumber(sequence)), 1_800_000_000_000L);
  }

  private static int measureJson(Object value) {
    return JsonMapper.shared().writeValueAsBytes(value).length;
  }
}
