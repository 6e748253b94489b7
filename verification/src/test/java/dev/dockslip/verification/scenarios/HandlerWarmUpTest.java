package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.MapState;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node that leads nothing repeats invocations, without an effect and without a wrong state. */
class HandlerWarmUpTest extends SimulatedScenario {
  private static final ValueState<String> DOCUMENT = new ValueState<>("document", Codec.utf8());
  private static final MapState<String> ENTRIES = new MapState<>("entries", Codec.utf8());
  private static final List<String> KEYS = createNames("key", 100);

  /** The rounds after which a warm-up takes samples. */
  private static final int IGNORED_ROUND_COUNT = 100;

  private final Set<String> inputs = new HashSet<>();
  private final Set<String> observations = new HashSet<>();
  private final List<String> repeatedEvents = new ArrayList<>();
  private final List<String> repeatedObservations = new ArrayList<>();
  private boolean exhaustsMemoryWhenRepeated;
  private int roundCount;

  @Test
  void repeatsSuccessfulInvocationsOnTheStateThatTheyHad() {
    startClusterWithWarmUp();
    processRounds(IGNORED_ROUND_COUNT);
    assertThat(repeatedEvents).isEmpty();

    // The first samples lack the document, because no handler has read it yet.
    processRounds(1);
    processRounds(2);
    awaitResult(submitEvent("failing", "fail"));
    runFor(Duration.ofSeconds(1));

    assertThat(repeatedEvents).doesNotContain("fail");
    assertThat(repeatedObservations).hasSizeGreaterThan(KEYS.size()).isSubsetOf(observations);
    assertEmits(KEYS.getFirst(), createNames("event", roundCount).toArray(String[]::new));
  }

  @Test
  void endsAtTheFirstViolation() {
    exhaustsMemoryWhenRepeated = true;
    startClusterWithWarmUp();

    processRounds(IGNORED_ROUND_COUNT + 5);

    assertThat(repeatedEvents).hasSize(1);
    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isReady);
  }

  @Test
  void repeatsNoInvocationFromBeforeARestart() {
    SimulatedNode follower = startClusterWithWarmUp();
    follower.kill();
    processRounds(IGNORED_ROUND_COUNT + 5);
    runFor(Duration.ofSeconds(1));

    follower.start();
    waitUntil("the follower is ready", follower::isReady);

    assertThat(repeatedEvents).isEmpty();
  }

  @Test
  void endsOnceTheNodeLeads() {
    SimulatedNode follower = startClusterWithWarmUp();
    processRounds(IGNORED_ROUND_COUNT + 1);
    findLeader().transferLeadership(0, follower);
    waitUntil("the follower leads", () -> follower.getLeaseTerm(0) > 0);
    processRounds(1);
    waitUntil("the follower has handed over", () -> follower.getLeadingTerm(0) == 0);
    repeatedEvents.clear();

    processRounds(3);

    assertThat(repeatedEvents).isEmpty();
  }

  private SimulatedNode startClusterWithWarmUp() {
    eventHandler = this::handleEvent;
    startCluster();
    SimulatedNode follower = findFollowers().getFirst();
    follower.enableHandlerWarmUp();
    runFor(Duration.ofSeconds(1));
    return follower;
  }

  private void processRounds(int count) {
    for (int index = 0; index < count; index++) {
      processEvents(KEYS, "event" + roundCount++);
    }
    runFor(Duration.ofMillis(200));
  }

  /** Uses a value in the main row, one in a row of its own, and a map. */
  private void handleEvent(Context context, String event) {
    boolean isRepeated = !inputs.add(context.key() + event);
    if (isRepeated) {
      repeatedEvents.add(event);
    }
    if (isRepeated && exhaustsMemoryWhenRepeated) {
      throw new OutOfMemoryError("simulated");
    } else if (event.equals("fail")) {
      throw new TerminalException("the event is 'fail'");
    }
    String observation =
        List.of(
                context.key(),
                event,
                context.state(COUNT).orElse(0),
                context.state(DOCUMENT).orElse("").hashCode(),
                context.state(ENTRIES).get("last"))
            .toString();
    (isRepeated ? repeatedObservations : observations).add(observation);
    countAndEmit(context, event);
    context.state(DOCUMENT).set(event.repeat(100));
    context.state(ENTRIES).put("last", event);
  }
}
