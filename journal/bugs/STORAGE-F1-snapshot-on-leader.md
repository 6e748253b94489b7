# STORAGE-F1: a snapshot that finished installing on a leader lost processed inputs

**Found by** the independent storage audit, and separately as
[HISTORY-F1](HISTORY-F1-snapshot-on-leader.md) and [RACES-F1](RACES-F1-queued-installation.md).

**Symptom.** 100 counters that had replied 120 with `PROCESSED` later read 19. The node's next patches were
computed against those rows, and stopped both healthy replicas with `MalformedDataException`.

**Cause.** An installation checked the replica's role when it started, and replaced the rows whenever it ended.
In between, the replica could catch up from another leader's longer log, and be elected. `RaftNode.restoreSnapshot`
stepped down only if the log lacked the snapshot's entry. The running `Leadership` then kept writing to the old
row cache, while the new rows counted each of its entries as already applied. The next checkpoint stored that
index without the changes.

**Fix.**
- `RaftNode.restoreSnapshot` always makes a leader step down. The host announces the role before the store, so the
  leadership is closed first, and the entries after the snapshot are applied again as on any follower.
- `PartitionEngine.replaceStore` throws if a leadership exists, so that this state stops one node instead of
  corrupting three.

The control group uses the same `PartitionReplica`. There, the replacement ran the open proposal's completion, and
so reported an uncommitted command as done. Stepping down clears that completion first.

**Rejected.** Discarding the installed store: it is already the durable generation. Reporting `LAGGING` while
installing: such a replica still campaigns, so it is no fix. The first version had it besides the step-down, to save an
election. That only made the dangerous order rare, and kept the reproduction from reaching it, so it was removed. Never campaigning while installing: with the other up-to-date replica down, the
partition would wait for the whole installation, although this replica has every entry.

**Test.** `SnapshotInstallationTest.leaderStepsDownBeforeSnapshotReplacesItsStore`.

**Cost.** One more election if a replica leads at the end of an installation. Not measured.

**A timeout of the reproduction.** Its variant with equal settings sometimes waits in vain for node 1 to lead again. The hold on
degraded leaders was suspected, wrongly. With a longer burst, the timeout repeated, and the controller had logged that node 2
became the preferred leader: the burst makes the partition hot, and a hot partition [stays with its new leader](../../docs/cluster.md#leaders).
