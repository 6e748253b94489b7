package dev.dockslip.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks Raft's safety properties against everything that the replicas of a group have done. */
final class SafetyChecker {
  private final Membership initialMembership;
  private final List<Entry> committedEntries = new ArrayList<>();

  /** For each committed entry, the term of the replica that first saw it committed. */
  private final List<Long> commitTerms = new ArrayList<>();

  private final TreeMap<Long, String> leadersByTerm = new TreeMap<>();
  private final TreeMap<Long, Long> electionMillisByTerm = new TreeMap<>();
  private final Map<EntryId, String> entryContents = new HashMap<>();
  private long lastLeaseTerm;

  SafetyChecker(Membership initialMembership) {
    this.initialMembership = initialMembership;
  }

  long getCommitIndex() {
    return committedEntries.size();
  }

  int getElectionCount() {
    return leadersByTerm.size();
  }

  Membership getMembershipAt(long index) {
    for (Entry entry : committedEntries.subList(0, (int) index).reversed()) {
      if (entry.type() == Entry.Type.MEMBERSHIP) {
        return Membership.decode(entry.payload());
      }
    }
    return initialMembership;
  }

  /** Election safety: one process leads each term. Returns whether the term is new. */
  boolean checkElectionSafety(String process, long term, long nowMillis) {
    electionMillisByTerm.putIfAbsent(term, nowMillis);
    String previous = leadersByTerm.putIfAbsent(term, process);
    require(
        previous == null || previous.equals(process),
        "election safety (process, process, term)",
        previous,
        process,
        term);
    return previous == null;
  }

  /** Leader completeness: a leader holds every entry that was committed in an earlier term. */
  void checkLeaderCompleteness(long term, MemoryStorage log) {
    for (int index = (int) log.getBaseIndex() + 1; index <= committedEntries.size(); index++) {
      boolean isPresent =
          index <= log.getLastIndex()
              && log.getTerm(index) == committedEntries.get(index - 1).term();
      require(
          isPresent || commitTerms.get(index - 1) > term,
          "leader completeness (term, index)",
          term,
          index);
    }
  }

  /**
   * Lease exclusivity: no later leader has held a lease, or was elected before {@code
   * confirmedMillis}. Without early elections, none has been elected at all.
   */
  void checkLease(long term, long confirmedMillis, boolean permitsEarlyElection) {
    require(term >= lastLeaseTerm, "lease order (term, later term)", term, lastLeaseTerm);
    lastLeaseTerm = term;
    require(
        electionMillisByTerm.tailMap(term, false).values().stream()
            .allMatch(electionMillis -> electionMillis >= confirmedMillis),
        "lease confirmation (term, time)",
        term,
        confirmedMillis);
    require(
        permitsEarlyElection || leadersByTerm.lastKey() == term,
        "lease exclusivity (lease term, later term)",
        term,
        leadersByTerm.lastKey());
  }

  /** Log matching: an entry's id determines its contents and, by induction, all earlier entries. */
  void checkLogMatching(MemoryStorage log, long index) {
    Entry entry = log.getEntry(index);
    String contents =
        log.getTerm(index - 1) + " " + entry.type() + " " + Arrays.hashCode(entry.payload());
    String previous = entryContents.putIfAbsent(new EntryId(index, entry.term()), contents);
    require(
        previous == null || previous.equals(contents),
        "log matching (index, term)",
        index,
        entry.term());
  }

  /** State machine safety: all replicas commit the same entry at each index. */
  void checkCommitted(Entry entry, long replicaTerm) {
    if (entry.index() == committedEntries.size() + 1) {
      committedEntries.add(entry);
      commitTerms.add(replicaTerm);
    }
    require(
        committedEntries.get((int) entry.index() - 1).equals(entry),
        "state machine safety (index)",
        entry.index());
  }

  private static void require(boolean condition, String property, Object... values) {
    if (!condition) {
      throw new AssertionError(property + " is violated: " + Arrays.toString(values));
    }
  }
}
