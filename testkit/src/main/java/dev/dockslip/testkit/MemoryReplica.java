package dev.dockslip.testkit;

import dev.dockslip.engine.replication.Replica;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.state.PartitionStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** One term of a log with a single replica, whose entries commit when its owner says so. */
final class MemoryReplica implements Replica {

  private final List<Entry> committedEntries;

  private final long term;
  private final Queue<byte[]> proposals = new ArrayDeque<>();

  /** Starts a new term in {@code committedEntries}, which outlive it. */
  MemoryReplica(List<Entry> committedEntries) {
    this.committedEntries = committedEntries;

    term = committedEntries.isEmpty() ? 1 : committedEntries.getLast().term() + 1;
    appendEntry(Entry.Type.NO_OP, new byte[0]);
  }

  boolean hasProposal() {
    return !proposals.isEmpty();
  }

  /** Makes the oldest proposal durable, and returns its entry. */
  Entry commitProposal() {
    return appendEntry(Entry.Type.COMMAND, proposals.remove());
  }

  @Override
  public void propose(long proposalTerm, byte[] command) {
    proposals.add(command);
  }

  @Override
  public void acknowledgeApplied(long index) {}

  @Override
  public void redeliverAfter(long index) {
    throw new IllegalStateException("a single replica never overwrites the entries after " + index);
  }

  @Override
  public void onCheckpointWritten(PartitionStore store) {}

  @Override
  public LogWindow openCommittedWindow(long firstIndex, long lastIndex) {
    long endIndex = Math.min(lastIndex, committedEntries.size());
    return index ->
        index >= Math.max(1, firstIndex) && index <= endIndex
            ? committedEntries.get((int) index - 1)
            : null;
  }

  @Override
  public boolean hasLease(long leaseTerm) {
    return true;
  }

  @Override
  public long getIndexOnAllVoters() {
    return committedEntries.size();
  }

  @Override
  public List<Integer> listVoters() {
    return List.of(VirtualNode.NODE_ID);
  }

  @Override
  public int getLeaderId() {
    return VirtualNode.NODE_ID;
  }

  @Override
  public long getTerm() {
    return term;
  }

  private Entry appendEntry(Entry.Type type, byte[] payload) {
    committedEntries.add(new Entry(committedEntries.size() + 1, term, type, payload));
    return committedEntries.getLast();
  }
}
