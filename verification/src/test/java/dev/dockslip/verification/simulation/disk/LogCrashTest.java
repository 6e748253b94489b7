package dev.dockslip.verification.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.LogStore.Condition;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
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
}
