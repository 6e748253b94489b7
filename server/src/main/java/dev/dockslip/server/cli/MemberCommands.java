package dev.dockslip.server.cli;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.Placement.MemberState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code node} commands. */
@Command(
    name = "node",
    description =
        "Take nodes out of a running cluster. A new node joins by itself, through cluster.seeds.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      MemberCommands.Drain.class,
      MemberCommands.Activate.class,
      MemberCommands.Remove.class
    })
final class MemberCommands {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private MemberCommands() {}

  abstract static class MemberCommand extends AdminCommand {
    @Parameters(index = "0", paramLabel = "NODE_ID", description = "The node's id.")
    int nodeId;

    /**
     * Waits until the node holds no replica. The drain continues if this command is interrupted.
     */
    void awaitDrained(DockslipClient client) {
      DrainProgress progress = new DrainProgress(nodeId, System.nanoTime());
      long reportedCount = 0;
      while (true) {
        ClusterStatus status = client.getClusterAdmin().getStatus().join();
        if (status.isDrained(nodeId)) {
          return;
        }
        long replicaCount = status.countReplicas(nodeId);
        if (replicaCount != reportedCount) {
          reportedCount = replicaCount;
          output.printProgress("Node %d still holds %d replicas".formatted(nodeId, replicaCount));
        }
        progress.checkStatus(status, System.nanoTime());
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  @Command(
      name = "drain",
      description = "Move all replicas off a node, and wait until it holds none.")
  static final class Drain extends MemberCommand {
    @Option(names = "--no-wait", description = "Return as soon as the drain has started.")
    boolean isAsynchronous;

    @Override
    void execute(DockslipClient client) {
      CompletableFuture<Void> command =
          client.getClusterAdmin().setMemberState(nodeId, MemberState.DRAINING);
      if (!isAsynchronous) {
        command.join();
        awaitDrained(client);
      }
      awaitCommand(command, "Node " + nodeId + (isAsynchronous ? " is draining" : " is drained"));
    }
  }

  @Command(name = "activate", description = "End a drain, so that the node gets replicas again.")
  static final class Activate extends MemberCommand {
    @Override
    void execute(DockslipClient client) {
      awaitCommand(
          client.getClusterAdmin().setMemberState(nodeId, MemberState.ACTIVE),
          "Node " + nodeId + " is active");
    }
  }

  @Command(
      name = "remove",
      description =
          "Drain a node, whether it runs or not, and end its membership. Its id cannot be used again.")
  static final class Remove extends MemberCommand {
    @Override
    void execute(DockslipClient client) {
      Placement.Member member = client.getPlacement().findMember(nodeId);
      if (member == null || member.state() != MemberState.REMOVED) {
        client.getClusterAdmin().setMemberState(nodeId, MemberState.DRAINING).join();
        awaitDrained(client);
      }
      awaitCommand(
          client.getClusterAdmin().setMemberState(nodeId, MemberState.REMOVED),
          "Node " + nodeId + " is removed");
    }
  }
}
