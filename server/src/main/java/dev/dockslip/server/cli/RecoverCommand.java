package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.RecoveryOptions;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the plan of a recovery from a lost majority, applies it, and waits for the partitions. */
@Command(
    name = "recover",
    description = {
      "Continue each partition that has lost its majority from its newest copy. Start every node that can run first, with an empty directory if its data is lost.",
      "It polls all members and the archive, and prints its plan. Only --yes changes anything, and the command can be interrupted and repeated.",
      "Events that only the lost nodes held are gone. The recovered partitions make no outside calls until 'enable-calls'."
    })
final class RecoverCommand extends AdminCommand {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Option(
      names = "--lost-nodes",
      split = ",",
      paramLabel = "NODE_ID",
      description = "The members that do not run, and whose data is lost.")
  Set<Integer> lostIds = new TreeSet<>();

  @Option(
      names = "--source-node",
      paramLabel = "NODE_ID",
      description =
          "Continue from the copies that this node keeps since an earlier recovery, instead of the running history.")
  int sourceId;

  @Option(
      names = "--ignore-archive",
      description = "Continue although the archive is newer than every copy, or cannot be read.")
  boolean ignoresArchive;

  @Option(
      names = "--accept-empty-partitions",
      description =
          "Start a partition without its keys if all its copies predate the split that created it, and its parent no longer has them.")
  boolean acceptsEmptyPartitions;

  @Option(names = "--yes", description = "Apply the plan.")
  boolean isConfirmed;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait until the partitions serve (default: ${DEFAULT-VALUE}).")
  int waitSeconds = 600;

  @Override
  void execute(DockslipClient client) {
    RecoveryOptions options =
        new RecoveryOptions(
            lostIds, sourceId, ignoresArchive, acceptsEmptyPartitions, InstantSource.system());
    Response.RecoveryPlan plan = client.getClusterAdmin().recover(options, /* planId= */ 0).join();
    List<String> lines = describePlan(plan);
    if (!plan.refusals().isEmpty()) {
      printOutcome(plan, lines, "nothing was changed: " + String.join(". ", plan.refusals()));
      return;
    }
    if (!isConfirmed) {
      lines.add("Nothing was changed. Add --yes to apply this plan.");
      output.printResult(plan, lines);
      return;
    }
    lines.forEach(output::printProgress);
    Response.RecoveryPlan result = client.getClusterAdmin().recover(options, plan.id()).join();
    if (!result.applied()) {
      printOutcome(
          result, List.of(), "the cluster has changed since this plan; run the command again");
      return;
    }
    String error = waitAcrossUndoneSplits(client, result);
    printOutcome(
        result,
        error == null
            ? List.of("All partitions serve. Run 'dockslip enable-calls' to see what was lost.")
            : List.of(),
        error);
  }

  /** A recovery that undoes a split ends the clients that know it. */
  private @Nullable String waitAcrossUndoneSplits(
      DockslipClient client, Response.RecoveryPlan applied) {
    try {
      return waitUntilServing(client, applied);
    } catch (CompletionException failure) {
      if (!client.awaitUndoneSplit().isDone()) {
        throw failure;
      }
      try (DockslipClient newClient = connectClient()) {
        return waitAcrossUndoneSplits(newClient, applied);
      }
    }
  }

  /** Returns why some partitions do not serve, or null once all do. */
  private @Nullable String waitUntilServing(DockslipClient client, Response.RecoveryPlan applied) {
    RecoveryOptions options =
        new RecoveryOptions(
            lostIds,
            /* sourceNodeId= */ 0,
            /* ignoresArchive= */ true,
            acceptsEmptyPartitions,
            InstantSource.system());
    List<Integer> sourcelessIds = listPartitions(applied, /* hasSource= */ false);
    long deadline = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    while (true) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      Response.RecoveryPlan current =
          client.getClusterAdmin().recover(options, /* planId= */ 0).join();
      List<Integer> waitingIds =
          current.waitingPartitions().stream().filter(id -> !sourcelessIds.contains(id)).toList();
      if (waitingIds.isEmpty()) {
        return sourcelessIds.isEmpty()
            ? null
            : "the other partitions serve, but no node has a copy of partitions " + sourcelessIds;
      }
      if (!listPartitions(current, /* hasSource= */ true).isEmpty()) {
        return "a node has stopped during the recovery of partitions %s; start it, and run the command again"
            .formatted(waitingIds);
      }
      if (!current.keylessPartitions().isEmpty()) {
        if (!current.refusals().isEmpty()) {
          return String.join(". ", current.refusals());
        }
        client.getClusterAdmin().recover(options, current.id()).join();
      }
      if (System.nanoTime() - deadline >= 0) {
        return "the recovery continues, but partitions %s do not serve after %d s; 'dockslip status' names the reason"
            .formatted(waitingIds, waitSeconds);
      }
      output.printProgress(
          "Waiting for partitions " + waitingIds + "; 'dockslip status' names the reason");
    }
  }

  private static List<Integer> listPartitions(Response.RecoveryPlan plan, boolean hasSource) {
    return plan.partitions().stream()
        .filter(recovery -> (recovery.sourceNodeId() != 0) == hasSource)
        .map(Response.PartitionRecovery::partition)
        .toList();
  }

  private static List<String> describePlan(Response.RecoveryPlan plan) {
    List<String> lines = new ArrayList<>();
    lines.add("This machine's time is " + Instant.now() + ". A sole survivor relies on it.");
    for (Response.ClockError error : plan.clockErrors()) {
      lines.add(
          "The clock of node %d is %d ms %s. The node takes no input as a sole survivor."
              .formatted(
                  error.nodeId(),
                  Math.abs(error.offsetMillis()),
                  error.offsetMillis() > 0 ? "ahead" : "behind"));
    }
    if (!plan.silentNodeIds().isEmpty()) {
      lines.add("Nodes " + plan.silentNodeIds() + " do not respond.");
    }
    plan.partitions().forEach(recovery -> lines.add(describePartition(recovery)));
    if (!plan.keylessPartitions().isEmpty()) {
      lines.add("Partitions " + plan.keylessPartitions() + " have none of their keys.");
    }
    if (plan.refoundsControlGroup()) {
      lines.add(
          "The control group is founded again in a new timeline. All other partitions are unchanged.");
    } else if (plan.partitions().isEmpty() && plan.keylessPartitions().isEmpty()) {
      lines.add(
          "Every partition and the control group has an intact majority, so there is nothing to recover.");
    }
    return lines;
  }

  private static String describePartition(Response.PartitionRecovery recovery) {
    StringBuilder line = new StringBuilder("Partition " + recovery.partition());
    if (recovery.sourceNodeId() == 0) {
      line.append(" stays unavailable, because no node has a copy.");
    } else if (recovery.lastEntryTime() == 0) {
      line.append(
          " continues from node %d, which has none of its keys. If a split has created it, it gets its keys from its parent. If that has given them away, it stays unavailable without --accept-empty-partitions."
              .formatted(recovery.sourceNodeId()));
    } else {
      line.append(
          " continues from node %d, whose last change is entry %d of %s. Later events are lost."
              .formatted(
                  recovery.sourceNodeId(),
                  recovery.lastIndex(),
                  Instant.ofEpochMilli(recovery.lastEntryTime())));
    }
    if (!recovery.lostNodeIds().isEmpty()) {
      line.append(" The replicas on nodes " + recovery.lostNodeIds() + " are lost.");
    }
    if (!recovery.divergedNodeIds().isEmpty()) {
      line.append(" Nodes " + recovery.divergedNodeIds() + " keep their diverged copies.");
    }
    if (recovery.newerArchiveTime() != 0) {
      line.append(
          " The archive is newer: it reaches "
              + Instant.ofEpochMilli(recovery.newerArchiveTime())
              + ".");
    }
    return line.toString();
  }
}
