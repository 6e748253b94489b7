package dev.dockslip.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunQueueTest {
  private long nowNanos;
  private final RunQueue<String> queue =
      new RunQueue<>(task -> task.startsWith("urgent"), () -> nowNanos);

  @Test
  void urgentTasksOvertakeOthersInTheirOwnOrder() {
    queue.add("input");
    queue.add("urgent 1");
    queue.add("urgent 2");

    assertThat(queue.take(null)).isEqualTo("urgent 1");
    assertThat(queue.take("urgent 1")).isEqualTo("urgent 2");
    assertThat(queue.take(null)).isEqualTo("urgent 1");
    assertThat(queue.take(null)).isEqualTo("input");
  }

  @Test
  void urgentTaskDelaysAnotherByItsLeadAtMost() {
    queue.add("input");

    nowNanos += RunQueue.URGENT_LEAD_NANOS;
    assertThat(queue.take("urgent")).isEqualTo("urgent");
    nowNanos++;
    assertThat(queue.take("urgent")).isEqualTo("input");
  }
}
