# J28: the heaps grow in `slow-node` (no leak found)

**Found by** full runs of `bin/chaos slow-node`, whose heaps grew by 324 to 335 MiB against a limit of 323.

**Trace.** Class histograms of one node, 45 s apart, with seed 8804 at 8,000 events/s and heaps of 1,500 MiB. The node gave up and regained its partitions in between.

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| All, MB | 55 | 110 | 142 | 165 | 176 |
| `byte[]`, MB; count | 43; 42,000 | 90; 51,000 | 100; 50,000 | 114; 53,000 | 125; 52,000 |
| `long[]`, MB | 1 | 7 | 15 | 16 | 16 |
| `int[]`, MB | 2 | 3 | 5 | 6 | 7 |
| G1's filler objects, MB | 1 | 1 | 11 | 14 | 14 |

The only objects whose number grew notably were those of `RecentRecordIndex`, which has at most 4 MiB per leader. No former leader was retained. The `byte[]` grew in size but not in number,
as the slabs of cached rows do while the run touches new keys; we did not follow their references. `limits.dirty-state` bounds those at half of the heap, far above the scenario's estimate of 1 KiB per key.
The run grew by 155 MiB.

**Nothing was changed,** neither the limit nor the caches. The run at 50,000 events/s was not repeated, so it probably still misses its limit by a few MiB.

**The contended core.** Other processes' time now [counts as starvation](../starved-nodes.md). This run's limits for latency say nothing: it shared five cores with other tests and was paused for the histograms.
It recovered from the four faults after 4, 2, 6 and 8 s, against 5, and the node on the contended core started no hold.
