# APP-F1: blocked runs fill the heap

Found by the independent application audit. 3,000 events that each held 5 MB during a wait of 3 s ended two or three nodes with
`OutOfMemoryError`, also after each restart.

**Cause.** Up to 1,024 runs started whatever the heap held. The guard began a run's window at its first
sample, so it missed what a blocked run had allocated before, and a blocked run reaches no poll.

**Fix.** `HeapShare` charges each slow run and service function what its thread has allocated. Before one
starts, it reserves the larger of the running ones' mean and the median of the last eight. `RunAdmission` delays
a key type, and `FunctionRunner` an attempt, while the charges exceed a third of the heap and the heap is half full.
Runs that block first and allocate later defeat any estimate once. For them, `HeapPolicy` stops those that
allocate further at five eighths of the heap with a `HeapContentionError`, which is no evidence against the input.
2,000 such runs of 5 MB finished on a heap of 1 GiB in 106 s.

**Rejected by reasoning.** Starting only one run per core until each has blocked would limit slow handlers to
about 300 starts per second. A mean of finished runs is dominated by the first, which loads classes.

**Tests.** `BlockedRunMemoryTest`, `SharedProcessTest.blockedFunctionsThatTogetherExceedTheHeapTakeTurns` and
`QuarantineTest.stopsForHeapContentionAreNoEvidence`. A first test of handlers on a real node passed without the
fix on a loaded machine, so the scheduler's test holds its runs on a latch instead.

**Cost.** Fewer than 1,024 runs block at once if they allocate much, even if that is garbage. A stop for
contention makes an at-most-once function's outcome unknown. Runs that all allocate in one JDK call after a wait
still reach no poll first.
