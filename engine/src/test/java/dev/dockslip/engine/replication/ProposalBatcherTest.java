package dev.dockslip.engine.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProposalBatcherTest {
  private final FakeClock clock = new FakeClock();
  private final List<String> appends = new ArrayList<>();
  private final ProposalBatcher.Proposer first = (_, command) -> recordAppend(command);
  private final ProposalBatcher.Proposer second = (_, command) -> recordAppend(command);
  private final ProposalBatcher batcher = new ProposalBatcher(clock);
  private int paddingBytes = ProposalBatcher.LARGE_BATCH_BYTES;

  @Test
  void idleNodeAddsNoDelay() {
    propose(first, "a");
    clock.runFor(2);
    batcher.onReplicated(first);
    clock.runFor(1);
    propose(second, "b");

    assertThat(appends).containsExactly("a at 0 ms", "b at 3 ms");
  }

  @Test
  void proposalsOfAllPartitionsLeaveTogetherAfterTheLastBatchHasCommitted() {
    propose(first, "a");
    propose(second, "b");
    clock.runFor(2);
    propose(first, "c");
    batcher.onReplicated(first);
    clock.runFor(1);
    propose(first, "d");
    batcher.onReplicated(first);
    clock.runFor(4);
    batcher.onReplicated(second);
    clock.runFor(20);

    assertThat(appends).containsExactly("a at 0 ms", "b at 3 ms", "c at 3 ms", "d at 9 ms");
  }

  @Test
  void partitionWithoutQuorumDelaysOthersByTheMaximumInterval() {
    propose(first, "a");
    propose(second, "b");
    clock.runFor(20);

    assertThat(appends).containsExactly("a at 0 ms", "b at 10 ms");
  }

  @Test
  void slowCommitOfASmallBatchDelaysTheNextOneLess() {
    paddingBytes = 0;

    propose(first, "a");
    propose(second, "b");
    clock.runFor(4);
    batcher.onReplicated(first);
    clock.runFor(2);
    propose(first, "c");
    clock.runFor(20);

    assertThat(appends).containsExactly("a at 0 ms", "b at 5 ms", "c at 10 ms");
  }

  @Test
  void proposalOfAnEndedTermDelaysNothing() {
    propose((_, _) -> false, "a");
    propose(second, "b");

    assertThat(appends).containsExactly("b at 0 ms");
  }

  @Test
  void expeditedProposalEndsEveryOtherInterval() {
    propose(first, "a");
    propose(first, "b");
    clock.runFor(2);
    batcher.expediteRelease();
    batcher.onReplicated(first);
    propose(second, "c");
    clock.runFor(1);
    batcher.expediteRelease();
    propose(second, "d");
    clock.runFor(10);
    batcher.expediteRelease();
    propose(second, "e");

    assertThat(appends)
        .containsExactly("a at 0 ms", "b at 2 ms", "c at 2 ms", "d at 12 ms", "e at 13 ms");
  }

  @Test
  void firstProposalIsExpeditedOnAClockWithANegativeOrigin() {
    clock.runFor(-1000);
    ProposalBatcher newBatcher = new ProposalBatcher(clock);

    newBatcher.expediteRelease();
    newBatcher.addProposal(first, 1, "a".getBytes(UTF_8));
    clock.runFor(0);

    assertThat(appends).containsExactly("a at -1000 ms");
  }

  private void propose(ProposalBatcher.Proposer proposer, String command) {
    batcher.addProposal(proposer, 1, (command + " ".repeat(paddingBytes)).getBytes(UTF_8));
    clock.runFor(0);
  }

  private boolean recordAppend(byte[] command) {
    long millis = clock.getNanoTime() / FakeClock.MILLISECOND;
    return appends.add(new String(command, UTF_8).strip() + " at " + millis + " ms");
  }
}
