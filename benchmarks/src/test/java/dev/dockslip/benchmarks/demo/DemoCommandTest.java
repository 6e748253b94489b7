package dev.dockslip.benchmarks.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.benchmarks.CommandRun;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class DemoCommandTest {
  @Test
  void everythingTakesEffectOnceDespiteKilledLeader() {
    CommandRun run = CommandRun.execute(new DemoCommand(), "--json", "--seed=1");

    assertThat(run.exitStatus()).as(run.toString()).isZero();
    assertThat(run.output()).contains("Killed node", "Restarted node");
    JsonNode report = run.parseJsonLines().getLast();
    assertThat(report.get("verified").asBoolean()).isTrue();
    assertThat(report.get("counts").values())
        .hasSize(9)
        .allMatch(count -> count.get("observed_count").asInt() > 0);
  }
}
