# CI-F6: overload that checkpoints cause lowers the throughput further (open)

**Found by** the developers, while tracing [CI-F5](bug-CI-F5-move-backlog.md). With other work on the machine, 6 of the 16 short scenarios did not
finish their load within 90 s. With two scenarios per two cores, `3f50a6f` passed 4 of 4 at about 600 events/s, and this version failed 4 of 4, one of them at about 150 events/s.

**Cause.** The scenarios have 64 KiB of `limits.dirty-state`, so a node writes a checkpoint per ten events, and a run takes about four cores. Once its producer is behind, the
fixes of [K1 and K8](bug-K8-pings-under-overload.md) move its buffer to the inboxes. That is meant for slow handlers, but a preempted handler
looks slow too. Each input is then written, read and deleted again, which the checkpoints that are the real limit must all store.

**Attempt.** Handlers did not count as slow while the partition had waited longer for checkpoints than for them. The inboxes stayed nearly empty, and the rate rose to
about 400 events/s, but the five runs whose results we read still failed. We did not keep it: for handlers that write much more than their input, a spill is
what keeps timers on time, also when checkpoints are the limit.

**The test was wrong too.** `ScenarioTest` must assert no speed, but it ran one scenario per four cores, and two on two cores, on the assumption that they mostly wait.
It now runs one per eight cores. No scenario's load, faults, seed, limits or checks have changed. Alone on two cores of a busy machine, 14 of 16 passed.
In `clock`, a restarted node needed over 90 s to apply its backlog. In `poison`, [a node exited](bug-CI-F7-fragmented-heap.md).

**Test.** `StateStoreStallTest.inputThatWaitsForCheckpointsIsNotSpilled` is the expected failure.
