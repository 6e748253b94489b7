package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step.Action;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class MemberCommandsTest {
  @Test
  void replacesNodeAndThenRecoversFromTheLossOfTheOthers(@TempDir Path directory)
      throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(directory, Map.of())) {
      cluster.runScript("key", Action.RECORD.with("founded"));
      runCommand(cluster.nodes.getNode(1), "node", "drain", 1)
          .expectError("2 active nodes would remain");

      LocalNode joiner = cluster.nodes.addNode("east");
      CommandResult.runCommand("bootstrap", "--config", joiner.getConfigurationFile())
          .expectError("cluster.seeds");
      cluster.nodes.start();
      waitUntil("node 4 is a member", () -> cluster.client.getPlacement().findMember(4) != null);
      assertThat(runCommand(joiner, "node", "remove", 1).expectSuccess()).contains("is removed");
      cluster.nodes.getNode(1).stop();
      cluster.runScript("key", Action.RECORD.with("moved"));

      JsonNode status = runCommand(joiner, "status", "--json").expectJson();
      assertThat(status.get("nodes").findValuesAsString("id")).containsExactly("2", "3", "4");
      assertThat(status.at("/nodes/2/member/zone").asString()).isEqualTo("east");
      assertThat(status.at("/nodes/2/replica_count").asInt()).isEqualTo(3);
      runCommand(joiner, "node", "activate", 1).expectError("node 1 is not a member");

      // With node 3 down, the next commit needs node 4.
      cluster.nodes.getNode(3).kill();
      cluster.runScript("key", Action.RECORD.with("last"));
      cluster.nodes.getNode(2).kill();
      runCommand(joiner, "recover", "--lost-nodes", "2,3,9")
          .expectError("lost node 9 is not a member");
      runCommand(joiner, "recover", "--lost-nodes", "2", "--yes")
          .expectError("nodes [3] do not respond");
      assertThat(runCommand(joiner, "recover", "--lost-nodes", "2,3").expectSuccess())
          .contains(
              "Partition 2 continues from node 4", "nodes [2, 3] are lost", "Nothing was changed");
      assertThat(runCommand(joiner, "recover", "--lost-nodes", "2,3", "--yes").expectSuccess())
          .contains("All partitions serve");

      assertThat(cluster.readHistory("key")).containsExactly("founded", "moved", "last");
      waitUntil(
          "all partitions have suspended calls",
          () -> runCommand(joiner, "status").output().contains("until 'enable-calls': [0, 1, 2]"));
      runCommand(joiner, "enable-calls").expectError("calls stay suspended");
      assertThat(runCommand(joiner, "status").output()).contains("until 'enable-calls': [0, 1, 2]");
      assertThat(
              runCommand(joiner, "enable-calls", "--accept-loss", "--json")
                  .expectJson()
                  .at("/partitions/2/lost_after")
                  .asString())
          .endsWith("Z");
      assertThat(runCommand(joiner, "status").expectSuccess())
          .contains("Under-replicated partitions: [0, 1, 2]", "active, dead")
          .doesNotContain("enable-calls");
    }
  }

  private static CommandResult runCommand(LocalNode node, Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Arrays.stream(arguments),
                Stream.of("--address", node.getClientAddress(), "--timeout", 60))
            .toArray());
  }
}
