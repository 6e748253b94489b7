package dev.dockslip.server.cli;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Output;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.EmitPage;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code output} commands. */
@Command(
    name = "output",
    description = "Manage the emits that outputs keep.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = OutputCommands.Discard.class)
final class OutputCommands {
  private OutputCommands() {}

  /**
   * Acknowledges the emits through a temporary subscription. If the command is killed, {@code
   * status} shows that subscription, and the next run removes it.
   */
  @Command(
      name = "discard",
      description = "Delete the emits of an output that has no subscription.")
  static final class Discard extends AdminCommand {
    private static final String SUBSCRIPTION = "dockslip-output-discard";

    @Parameters(paramLabel = "OUTPUT", description = "The output's name, or dead-letters.")
    String outputName = "";

    @Override
    void execute(DockslipClient client) {
      List<Integer> partitions =
          client.getPlacement().partitions().stream().map(Placement.Partition::id).toList();
      partitions.forEach(partition -> checkUnsubscribed(client, partition));
      long emitCount = 0;
      try {
        for (int partition : partitions) {
          emitCount += discardEmits(client, partition);
        }
      } finally {
        client.getAdmin().deleteSubscription(outputName, SUBSCRIPTION).join();
      }
      output.printResult(
          Map.of("discarded_count", emitCount),
          List.of("Discarded " + emitCount + " emits of output " + outputName));
    }

    private long discardEmits(DockslipClient client, int partition) {
      ManualConsumer<byte[]> consumer =
          client.getManualConsumer(new Output<>(outputName, Codec.bytes()), SUBSCRIPTION);
      long firstSequence = peekPage(client, partition, 0).previousSequence();
      EmitPage<byte[]> end = peekPage(client, partition, Long.MAX_VALUE);
      long lastSequence = end.getLastSequence();
      // A partition deletes a limited number of emits per commit, and only while it has a
      // subscription.
      while (peekPage(client, partition, 0).previousSequence() < lastSequence) {
        checkUnsubscribed(client, partition);
        Cursor cursor = consumer.claimPartition(partition).join();
        consumer
            .acknowledgeEmits(partition, new Cursor(cursor.epoch(), lastSequence, end.historyId()))
            .join();
      }
      return lastSequence - firstSequence;
    }

    private EmitPage<byte[]> peekPage(DockslipClient client, int partition, long afterSequence) {
      return client
          .peekEmits(
              new Output<>(outputName, Codec.bytes()), partition, afterSequence, Duration.ZERO)
          .join();
    }

    private void checkUnsubscribed(DockslipClient client, int partition) {
      for (Response.SubscriptionLag lag :
          client.getAdmin().getPartitionStatus(partition).join().subscriptions()) {
        if (lag.output().equals(outputName)
            && !List.of("", SUBSCRIPTION).contains(lag.subscription())) {
          throw new IllegalStateException(
              "output '%s' has subscription '%s', which still needs its emits; delete that subscription first"
                  .formatted(outputName, lag.subscription()));
        }
      }
    }
  }
}
