package dev.dockslip.verification.simulation.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.storage.log.LogMark;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.LogStore.Condition;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded property tests of the write-ahead log. {@code -Dwal.seeds=N} runs more seeds. */
final class LogCrashTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("wal.seeds", 150));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversAPrefixWithEveryDurableWrite(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(~seed);
    LogScenario scenario = new LogScenario(seed);
    for (int restartCount = 0; restartCount < 25; restartCount++) {
      scenario.runSteps(random.nextInt(random.nextBoolean() ? 40 : 2000));
      assertThat(scenario.process.failure).isNull();
      if (random.nextInt(4) == 0) {
        scenario.writeFinalBatch();
        scenario.checkAllEntries();
      }
      scenario.stopProcess();
      scenario.restartProcess();
    }
    scenario.writeFinalBatch();
    scenario.checkAllEntries();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void purgeWithCrashesKeepsLaterWritesAndLeavesNoEarlierPayload(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(~seed);
    LogScenario scenario = new LogScenario(seed, /* isPurged= */ true);
    for (int purgeCount = 0; purgeCount < 3; purgeCount++) {
      scenario.runSteps(random.nextInt(2000));
      scenario.writeFinalBatch();
      List<String> payloads = listPayloadPrefixes(scenario.process);
      LogMark mark = scenario.process.store.createMark();
      for (int stepCount = 0; !scenario.continuePurge(mark); stepCount++) {
        assertThat(stepCount).isLessThan(10_000);
        scenario.runSteps(random.nextInt(10));
        assertThat(scenario.process.failure).isNull();
        if (random.nextInt(10) == 0) {
          scenario.stopProcess();
          scenario.restartProcess();
        }
      }
      // A deleted file may reappear after a power loss. The next start deletes it again.
      scenario.disk.losePower();
      scenario.restartProcess();
      scenario.writeFinalBatch();

      for (String name : scenario.disk.listFiles()) {
        String content = new String(scenario.disk.readFile(name), ISO_8859_1);
        assertThat(payloads.stream().filter(content::contains).count()).as(name).isZero();
      }
    }
    scenario.writeFinalBatch();
    scenario.checkAllEntries();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsDamageUnlessNothingIsLost(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(~seed);
    LogScenario scenario = new LogScenario(seed);
    scenario.runSteps(random.nextInt(4000));
    scenario.writeFinalBatch();
    // The last batch now holds one write.
    scenario.writeFinalBatch();
    boolean isClosedCleanly = random.nextBoolean();
    if (isClosedCleanly) {
      scenario.process.store.close();
    }
    scenario.disk.losePower();
    if (random.nextInt(4) == 0) {
      List<String> segments =
          scenario.disk.listFiles().stream().filter(name -> name.startsWith("segment")).toList();
      scenario.disk.loseFile(segments.get(random.nextInt(segments.size())));
    } else {
      scenario.disk.corruptRandomByte();
    }

    scenario.process = scenario.openWithCrashes();

    LogStore store = scenario.process.store;
    if (store.getCondition() == Condition.CORRUPT) {
      assertThat(store.getDurablePosition()).isZero();
      new LogModel(List.of()).checkStore(store, List.of("vote-0"));
      assertThat(scenario.disk.listFiles()).contains("damaged-manifest-0", "damaged-manifest-1");
    } else {
      assertThat(store.getDurablePosition()).isEqualTo(scenario.getWriteCount());
      scenario.checkRecoveredPrefix();
      scenario.writeFinalBatch();
      scenario.checkAllEntries();
    }
  }

  private static List<String> listPayloadPrefixes(LogProcess process) {
    return IntStream.range(0, LogModel.PARTITION_COUNT)
        .boxed()
        .flatMap(partition -> process.readEntries(partition).stream())
        .filter(entry -> entry.payload().length >= Long.BYTES)
        .map(entry -> new String(entry.payload(), 0, Long.BYTES, ISO_8859_1))
        .toList();
  }
}
