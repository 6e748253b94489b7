package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.fault.SystemCallFaults;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.Interval;
import java.time.Duration;
import java.util.List;

/** Steps one node's wall clock. */
final class ClockFaults {
  private static final Duration LARGE_OFFSET = Duration.ofMinutes(5);

  private final ScenarioContext context;

  ClockFaults(ScenarioContext context) {
    this.context = context;
  }

  void runScenario() {
    for (int sign : List.of(1, -1)) {
      LocalNode node = context.chooseNode();
      offsetClock(node, LARGE_OFFSET.multipliedBy(sign), () -> context.holdFault(12));
      LocalNode peer = context.chooseRandomly(context.cluster().getPeers(node));
      skewClock(
          node,
          getSmallOffset().multipliedBy(sign),
          () -> new ProcessFaults(context).killNode(peer));
    }
  }

  /**
   * Returns the offset to combine with the loss of another node. The two remaining clocks then
   * disagree, and timers may be late by that much, which the run has to wait for.
   */
  Duration getSmallOffset() {
    return Duration.ofSeconds(context.chooseBySize(15, 2));
  }

  /** Offsets the clock of {@code node} during {@code action}, which may take another node down. */
  void skewClock(LocalNode node, Duration offset, Runnable action) {
    Interval interval = offsetClock(node, offset, action);
    context
        .run()
        .getRecorder()
        .recordClockError(new History.ClockError(interval, offset.abs().toNanos() / 1000));
  }

  private Interval offsetClock(LocalNode node, Duration offset, Runnable action) {
    SystemCallFaults systemCalls = context.cluster().getSystemCalls();
    return context.injectFault(
        "the clock of node " + node.getId() + " is off by " + offset,
        () -> {
          systemCalls.setClockOffset(node, offset);
          action.run();
          systemCalls.setClockOffset(node, Duration.ZERO);
          context.sleepScaled(2);
        });
  }
}
