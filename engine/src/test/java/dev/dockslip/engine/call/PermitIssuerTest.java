package dev.dockslip.engine.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.protocol.message.PermitMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drains a backlog of calls through one issuer, on event loops that stall, in virtual time. */
class PermitIssuerTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int DURATION_SECONDS = 20;

  /** Like a service's {@code maxConcurrency}, this bounds the permits of one demand. */
  private static final int MAX_DEMANDED_COUNT = 1024;

  private record Task(long nanos, long sequence, Node node, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::nanos).thenComparingLong(Task::sequence));
  private final List<Node> nodes = new ArrayList<>();
  private final List<Long> attemptTimes = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private long taskCount;
  private long delayNanos;
  private long maxStallNanos;

  @ParameterizedTest
  @CsvSource({
    "1, 5000, 1, 0, 85",
    "1, 5000, 40, 0, 85",
    "9, 5000, 1, 0, 85",
    "9, 50000, 1, 0, 85",
    "9, 5000, 1, 30, 70",
    "3, 800, 10, 30, 70",
    "60, 800, 10, 30, 70",
    "5, 3, 1, 30, 80",
    "1, 5000, 80, 0, 75",
    "9, 800, 150, 0, 65",
    "3, 2, 150, 0, 55",
    "3, 800, 80, 30, 55"
  })
  void backlogUsesMostOfTheLimit(
      int nodeCount, int rate, int delayMillis, int maxStallMillis, int minPercent) {
    delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
    maxStallNanos = TimeUnit.MILLISECONDS.toNanos(maxStallMillis);
    for (int index = 0; index <= nodeCount; index++) {
      nodes.add(new Node(rate, /* hasBacklog= */ index > 0));
    }

    runTasks();

    for (int index = rate; index < attemptTimes.size(); index++) {
      assertThat(attemptTimes.get(index) - attemptTimes.get(index - rate))
          .isGreaterThanOrEqualTo(SECOND_NANOS);
    }
    assertThat(attemptTimes.size())
        .isGreaterThanOrEqualTo(rate * DURATION_SECONDS * minPercent / 100);
  }

  private void runTasks() {
    while (nowNanos < DURATION_SECONDS * SECOND_NANOS) {
      Task task = tasks.remove();
      nowNanos = task.nanos();
      long runnableNanos = task.node().findRunnableNanos();
      if (runnableNanos > nowNanos) {
        tasks.add(new Task(runnableNanos, task.sequence(), task.node(), task.action()));
      } else {
        task.action().run();
      }
    }
  }

  /** Runs and stalls by turns, each for up to {@link #maxStallNanos}. Node 1 is the issuer. */
  private final class Node implements PermitNetwork {
    private final int id = nodes.size() + 1;
    private final PermitIssuer issuer = new PermitIssuer("service", 0, this, 0);
    private final PermitHolder holder;
    private final boolean hasBacklog;
    private long stallStartNanos;
    private long stallEndNanos;

    Node(int rate, boolean hasBacklog) {
      this.hasBacklog = hasBacklog;
      ServiceEndpoint endpoint = new ServiceEndpoint.Local((_, request) -> request);
      ServicePolicy policy = ServicePolicy.DEFAULT.withMaxRatePerSecond(rate);
      holder =
          new PermitHolder(
              new Application.ServiceBinding("service", endpoint, policy),
              /* isBacklog= */ true,
              this);
      scheduleTask(random.nextLong(TICK_NANOS), this::tick);
    }

    @Override
    public List<Integer> listIssuerCandidates(String service) {
      return nodes.stream().limit(3).map(node -> node.id).toList();
    }

    @Override
    public long getLeaseTerm(String service) {
      return id == 1 ? 1 : 0;
    }

    @Override
    public boolean supportsLoans() {
      return true;
    }

    @Override
    public void sendMessage(int nodeId, PermitMessage message) {
      Node receiver = nodes.get(nodeId - 1);
      receiver.scheduleTask(delayNanos, () -> receiver.handleMessage(id, message));
    }

    long findRunnableNanos() {
      while (maxStallNanos > 0 && stallEndNanos < nowNanos) {
        stallStartNanos = stallEndNanos + random.nextLong(maxStallNanos);
        stallEndNanos = stallStartNanos + random.nextLong(maxStallNanos);
      }
      return nowNanos > stallStartNanos ? Math.max(nowNanos, stallEndNanos) : nowNanos;
    }

    private void scheduleTask(long taskDelayNanos, Runnable action) {
      tasks.add(new Task(nowNanos + taskDelayNanos, ++taskCount, this, action));
    }

    private void handleMessage(int senderId, PermitMessage message) {
      switch (message) {
        case PermitMessage.Demand demand -> issuer.handleDemand(senderId, demand, nowNanos);
        case PermitMessage.ExtendedDemand extended ->
            issuer.handleExtendedDemand(senderId, extended, nowNanos);
        case PermitMessage.LoanRequest _, PermitMessage.Loan _ -> throw new AssertionError(message);
        case PermitMessage.Grant grant -> {
          holder.acceptGrant(senderId, grant, nowNanos);
          startAttempts();
        }
      }
    }

    private void tick() {
      issuer.tick(nowNanos);
      startAttempts();
      scheduleTask(TICK_NANOS, this::tick);
    }

    private void startAttempts() {
      if (hasBacklog) {
        for (; holder.hasPermit(nowNanos); holder.usePermit()) {
          attemptTimes.add(nowNanos);
        }
        holder.requestPermits(MAX_DEMANDED_COUNT, nowNanos);
      }
    }
  }
}
