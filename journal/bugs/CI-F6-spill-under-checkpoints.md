# CI-F6: overload that checkpoints cause lowers the throughput further

**Found** during development, while tracing [CI-F5](CI-F5-move-backlog.md). With other work on the machine, 6 of the 16 short scenarios did not
finish their load within 90 s. With two scenarios per two cores, `3f50a6f` passed 4 of 4 at about 600 events/s, and this version failed 4 of 4, one of them at about 150 events/s.

**Cause.** The scenarios have 64 KiB of `limits.dirty-state`, so a node writes a checkpoint per ten events, and a run takes about four cores. Once its producer is behind, the
fixes of [K1 and K8](K8-pings-under-overload.md) move its buffer to the inboxes. That is meant for slow handlers, but a preempted handler
looks slow too. Each input is then written, read and deleted again, and the checkpoints that are the real limit have to store all of that.

**Attempts, undone.**

1. Handlers did not count as slow while their partition had waited longer for checkpoints than for them. The inboxes stayed nearly empty, and the rate rose to about
   400 events/s, but the five runs whose results we read still failed. For large results, a spill is also what keeps timers on time.
2. `324c9a78` therefore exempted results that average 2 KiB. With results of 1,500 bytes and a slow state disk, an independent audit's timers behind a queued input were then
   9.6 to 16.4 s late instead of 3.6 to 6.8 s on one node, and 4.6 to 6.0 s instead of 2.6 to 3.4 s on three (SPILL-F2). A late timer is worse than a low throughput. The scenarios' results have about 500 bytes, but a threshold taken from that would only fit the test.

**Wrong turn.** We then halved the number of scenarios that `ScenarioTest` runs at a time, since it must assert no speed. An independent check disagreed: the previous
release passes that schedule, so the change hid a regression. The schedule is restored.

**Fix.** The spill is deleted, and [credit](../credit.md) keeps the backlog in the producer. The two paragraphs below predate that, and were not measured again.

**Test.** `StateStoreStallTest.inputThatWaitsForCheckpointsDoesNotPassThroughInboxes`.

**On 32 cores.** One of two full runs of the final code failed: `hot-key` ran at about 500 of its 1,000 events/s from the start, without an unplanned election, and its `fill` load
timed out. `ScenarioTest` took 261 s instead of 148 s. The inboxes were not involved, and the limit was not traced further. `.ci/run` ran the benchmarks' clusters at the same time, on the cores that `ScenarioTest`
counts as its own. It now runs one module at a time, as `bin/test` does. That lowers the machine's load, and does not fix the lower throughput.

**Two cores.** `ScenarioTest` does not pass on them. Alone on two cores of a busy machine, 14 of 16 scenarios passed.
In `clock`, a restarted node needed over 90 s to apply its backlog. In `poison`, a node exited ([CI-F7](CI-F7-fragmented-heap.md)).
