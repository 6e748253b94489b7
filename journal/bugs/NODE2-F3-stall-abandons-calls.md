# NODE2-F3: a slow state volume made at-most-once calls end as unknown

- **Found by** a model tester, in the fix of [REPLICA-F1](REPLICA-F1-blocked-reads.md). `bbfde055` did not have it.
- **How it showed:** each fsync under the leader's `state` directory took 1.5 s, while at-most-once calls of 5 s were in flight. The leader handed over, and 7 of 40 calls ended as unknown.
- **Cause:** `LeaderChoice` gave every stalled leader only 0.5 s for its calls. That included three that can still commit their results:
  1. A leader whose rows wait for a checkpoint, also during a shutdown.
  2. Each other partition of a node with one blocked read.
  3. A node with a long scan, or a page of keys on a slow disk, which counted as one read.
- **Fix:** the 0.5 s apply only while a read of the node blocks, and the partition itself does not advance: one of its loads does not end, or its worker does not answer a probe. A scan reports each row to the `ReadTracker`.
- **Cost:** with a stalled checkpoint, input and timers wait for the attempts in flight again, as in `bbfde055`: at most about a service's timeout. A load of rows costs two more atomic additions.
- **Tests:** `StateStoreStallTest.handoverDuringAStalledCheckpointLeavesNoCallUnknown`, `StateReadStallTest.blockedReadOfAnotherPartitionLeavesNoCallUnknown` and `blockedPartitionDoesNotWaitForItsCalls`, `RocksDbStateStoreTest.scanThatAdvancesIsNoBlockedRead`.

Three nodes with one partition, 100 events/s and 40 calls, one run each. Each cell has the unknown calls, and the longest gap between processed events:

| delay under `state` | `bbfde055` | before the fix | after it |
| --- | --- | --- | --- |
| 1.5 s per fsync | 0; 4.9 s | 7; 2.6 s | 0; 4.8 s |
| 1 s per read, write and fsync | not run | 0; 2.0 s | 0; 2.0 s |
| 2.5 s per read | 0; 5.0 s, and no handover | 4; 2.3 s | 4; 2.5 s |

In REPLICA-F1's case, the longest gap is now 2.4 s, and 1.7 s if one read in 1,000 blocks. The second and third cause were shown only in tests.

**What remains.** A partition whose own read takes over 2 s fails over, and its calls in flight end as unknown. By the time at which a failover within 3 s must start, such a read looks like one that never ends.
Waiting for at-most-once calls would delay every failover from a dead volume by their timeout, and in vain if the read holds the partition's monitor.
Not built: letting the old leader send its results to the successor, which would have to defer its verdict on those calls.
`StateReadStallTest.slowReadOfItsOwnPartitionLeavesNoCallUnknown` is an expected failure.
