package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Output;
import dev.dockslip.api.TerminalException;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.EmitPage;
import dev.dockslip.client.Emitted;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A split moves dead letters, and leaves their emits in the parent for as long as they exist. */
final class SplitDeadLetterTest extends SplitScenario {
  private static final List<String> KEYS = createNames("key", 40);

  /** More than the interval between two sweeps. */
  private static final Duration SWEEP_DELAY = Duration.ofSeconds(70);

  @Test
  void emitsStayUntilTheirLettersAreDeletedInADescendant() {
    startCluster();
    createLettersAndSplit();
    splitAt(MIDDLE_HASH + MIDDLE_HASH / 2);
    runFor(SWEEP_DELAY);
    assertThat(listKeysWithEmits()).isEqualTo(KEYS);

    discardLetters(KEYS.subList(1, KEYS.size()));
    runFor(SWEEP_DELAY);
    assertThat(listKeysWithEmits()).containsExactly(KEYS.getFirst());

    discardLetters(KEYS);
    runFor(SWEEP_DELAY);
    assertThat(readStatus(0).backlogBytes()).isZero();
  }

  @Test
  void emitsOfMovedKeysStayWhileTheFormatHasNoLetterQuery() {
    startClusterAtFormat(FormatVersions.MIN);
    createLettersAndSplit();
    List<String> movedKeys =
        KEYS.stream()
            .filter(key -> client.getPlacement().findPartition(key).id() == CHILD)
            .toList();

    discardLetters(KEYS);
    runFor(SWEEP_DELAY);

    assertThat(listKeysWithEmits()).isNotEmpty().isEqualTo(movedKeys);
  }

  @Test
  void pageThatArrivesAfterTheCutoverRepeatsNoLetter() {
    startCluster();
    createLetters();
    DockslipClient reader =
        connectClient(
            new SimulatedClient(cluster, "reader"),
            cluster.getClientAddresses(),
            ClientSettings.DEFAULTS
                .withRequestTimeout(Duration.ofMinutes(2))
                .withSilenceTimeout(Duration.ofMinutes(1)));
    awaitResult(reader.getAdmin().listDeadLetters(1));
    String leaderHost = findLeader().getHost();
    cluster.getNetwork().blockLink(leaderHost, "reader");
    var listing = reader.getAdmin().listDeadLetters(2 * KEYS.size());

    splitAt(MIDDLE_HASH);
    waitUntil("the reader knows the child", () -> reader.getPlacement().partitions().size() == 2);
    cluster.getNetwork().unblockLink(leaderHost, "reader");

    assertThat(awaitResult(listing))
        .map(Response.FailedInvocation::key)
        .containsExactlyInAnyOrderElementsOf(KEYS);
  }

  private void createLettersAndSplit() {
    createLetters();
    splitAt(MIDDLE_HASH);
  }

  private void createLetters() {
    eventHandler =
        (_, _) -> {
          throw new TerminalException("rejected");
        };
    KEYS.forEach(key -> processEvent(key, "event"));
  }

  private void discardLetters(List<String> keys) {
    for (Response.FailedInvocation letter :
        awaitResult(client.getAdmin().listDeadLetters(KEYS.size()))) {
      if (keys.contains(letter.key())) {
        awaitResult(
            client.getAdmin().discardDeadLetter(ITEMS.name(), letter.key(), letter.invocationId()));
      }
    }
  }

  private List<String> listKeysWithEmits() {
    List<String> keys = new ArrayList<>();
    EmitPage<?> page = peekEmits(0);
    for (;
        page.getLastSequence() > page.previousSequence();
        page = peekEmits(page.getLastSequence())) {
      page.emits().stream().map(Emitted::key).forEach(keys::add);
    }
    return keys;
  }

  private EmitPage<?> peekEmits(long afterSequence) {
    return awaitResult(client.peekEmits(Output.DEAD_LETTERS, 0, afterSequence, Duration.ZERO));
  }
}
