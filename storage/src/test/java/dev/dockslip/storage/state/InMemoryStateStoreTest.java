package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.readAllRows;
import static dev.dockslip.storage.state.TestRows.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class InMemoryStateStoreTest extends StateStoreContractTest {
  private final InMemoryStateStore disk = new InMemoryStateStore();

  @Override
  StateStore openStore() {
    return disk;
  }

  @Test
  void copyIsIndependentOfTheOriginal() {
    writeRows(disk.openPartition(0), 1, Map.of("a", "shared"));
    InMemoryStateStore copy = disk.copy();
    writeRows(disk.openPartition(0), 3, Map.of("a", "original"));
    writeRows(copy.openPartition(0), 2, Map.of("b", "copy"));

    assertThat(readAllRows(disk.openPartition(0))).isEqualTo(Map.of("a", "original"));
    assertThat(readAllRows(copy.openPartition(0))).isEqualTo(Map.of("a", "shared", "b", "copy"));
  }
}
