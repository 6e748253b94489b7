package dev.dockslip.benchmarks.fleet;

import dev.dockslip.benchmarks.fleet.application.Document;
import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.benchmarks.fleet.application.Load;
import dev.dockslip.benchmarks.fleet.application.Manifest;
import dev.dockslip.benchmarks.fleet.application.Position;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws the ids, positions, addresses and amounts that one seed determines. */
final class RandomValues {
  private static final int STOP_COUNT = 4;
  private static final int DOCUMENT_TEXT_LENGTH = 970;
  private static final int ITEM_JSON_BYTES = 100;
  private static final long MIN_ARRIVAL_TIME = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final List<String> STATUSES =
      List.of("in_transit", "delayed", "loading", "unloading", "resting");

  private final SplittableRandom random;

  RandomValues(long seed) {
    random = new SplittableRandom(seed);
  }

  FleetEvent.GpsPing drawPing(String eventId, String key, String deviceId, long recordedAt) {
    Position position = drawPosition();
    return new FleetEvent.GpsPing(
        eventId,
        key,
        position.lat(),
        position.lon(),
        random.nextInt(1200) / 10.0,
        random.nextInt(360),
        deviceId,
        recordedAt);
  }

  FleetEvent.CarrierMessage drawMessage(String eventId, String key, Load load, long recordedAt) {
    return new FleetEvent.CarrierMessage(
        eventId,
        key,
        load.carrier().id(),
        drawElement(STATUSES),
        "Near " + drawLetters(8) + ", " + random.nextInt(600) + " min left",
        recordedAt);
  }

  FleetEvent.DockScan drawScan(String eventId, String key, Load load, long recordedAt) {
    return new FleetEvent.DockScan(
        eventId,
        key,
        drawElement(load.stops()).facilityId(),
        "DOCK-" + random.nextInt(1000),
        random.nextInt(1, 27),
        recordedAt);
  }

  Load drawLoad() {
    return new Load(
        drawParty(),
        drawParty(),
        drawParty(),
        new Load.Rate(random.nextInt(30_000, 900_000), random.nextInt(90_000), "USD"),
        IntStream.range(0, STOP_COUNT).mapToObj(this::drawStop).toList());
  }

  Position drawPosition() {
    return new Position(
        random.nextInt(25_000_000, 49_000_000) / 1e6,
        random.nextInt(-124_000_000, -67_000_000) / 1e6);
  }

  List<Document> drawDocuments(int count) {
    return Stream.generate(() -> new Document(drawId("DOC-"), drawLetters(DOCUMENT_TEXT_LENGTH)))
        .limit(count)
        .toList();
  }

  Manifest drawManifest(int jsonBytes) {
    return new Manifest(
        0,
        Stream.generate(this::drawItem).limit(Math.ceilDiv(jsonBytes, ITEM_JSON_BYTES)).toList());
  }

  String drawId(String prefix) {
    return prefix + random.nextInt(10_000_000, 100_000_000);
  }

  private Load.Party drawParty() {
    return new Load.Party(
        drawId("ACC-"), drawLetters(11), "+1" + random.nextLong(2_000_000_000L, 10_000_000_000L));
  }

  /** The facility id ends with {@code stopIndex}, which makes it unique within the load. */
  private Load.Stop drawStop(int stopIndex) {
    return new Load.Stop(
        "FAC-" + random.nextInt(10_000, 100_000) + stopIndex,
        random.nextInt(1, 10_000) + " " + drawLetters(8) + " St",
        drawLetters(8),
        Integer.toString(random.nextInt(10_000, 100_000)),
        MIN_ARRIVAL_TIME + random.nextInt(Integer.MAX_VALUE));
  }

  private Manifest.Item drawItem() {
    return new Manifest.Item(
        drawId("SKU-"), drawLetters(24), random.nextInt(1, 1000), random.nextInt(1, 100_000));
  }

  private String drawLetters(int count) {
    char[] letters = new char[count];
    for (int index = 0; index < count; index++) {
      letters[index] = (char) ('a' + random.nextInt(26));
    }
    return new String(letters);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
