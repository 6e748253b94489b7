package dev.dockslip.server.containment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sizes are percentages of the heap. Each window starts at 10%, so the limit is 30%. */
class AllocationWindowTest {
  private static final long PERCENT_BYTES = HeapUsage.MAX_BYTES / 100;

  private final List<FixedWindow> windows = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"7, 40, 1", "500, 40, 1", "7, 4, 10", "500, 4, 10"})
  void garbageIsNotBlamedForGrowthThatOthersExplain(
      int garbagePercent, int otherCount, int otherPercent) {
    addWindow(garbagePercent);
    for (int index = 0; index < otherCount; index++) {
      addWindow(otherPercent);
    }

    assertThat(findCauses(/* retainedPercent= */ 50)).as("causes of the growth").isEmpty();
  }

  /** The first window retains nothing, and the others retain all that they have allocated. */
  @Test
  @ExpectedFailure(bugs = "OVERLOAD-F3", message = "windows to stop.*not to contain")
  void garbageIsNotBlamedWhenTheHeapIsContended() {
    FixedWindow garbageWindow = addWindow(7);
    for (int index = 0; index < 56; index++) {
      addWindow(1);
    }

    assertThat(findCauses(/* retainedPercent= */ 66).stream().filter(AllocationWindow::isLarge))
        .as("windows to stop")
        .doesNotContain(garbageWindow);
  }

  @Test
  void windowThatExceedsTheLimitAloneIsTheOnlyCause() {
    addWindow(7);
    FixedWindow largest = addWindow(40);

    assertThat(findCauses(/* retainedPercent= */ 50)).containsExactly(largest);
  }

  /** The short {@code poison} scenario cannot tell a late stop from a slow collection. */
  @Test
  void windowIsStoppedAtAThirdOfTheFreeHeap() {
    FixedWindow window = addWindow(31);

    assertThat(findCauses(/* retainedPercent= */ 39)).isEmpty();
    assertThat(findCauses(/* retainedPercent= */ 41)).containsExactly(window);
  }

  @Test
  void windowsThatFillTheHeapTogetherAreAllCauses() {
    addWindow(28);
    addWindow(28);

    assertThat(findCauses(/* retainedPercent= */ 66)).hasSameElementsAs(windows);
  }

  private FixedWindow addWindow(int allocatedPercent) {
    windows.add(new FixedWindow(allocatedPercent * PERCENT_BYTES));
    return windows.getLast();
  }

  private List<FixedWindow> findCauses(int retainedPercent) {
    return AllocationWindow.findCausesOfGrowth(windows, retainedPercent * PERCENT_BYTES);
  }

  private static final class FixedWindow extends AllocationWindow {
    private final long allocatedBytes;

    FixedWindow(long allocatedBytes) {
      this.allocatedBytes = allocatedBytes;
      startWindow(0, 10 * PERCENT_BYTES);
    }

    @Override
    long getThreadId() {
      return 0;
    }

    @Override
    long getAllocatedBytes() {
      return allocatedBytes;
    }

    @Override
    void stopAllocation(long retainedBytes) {}
  }
}
