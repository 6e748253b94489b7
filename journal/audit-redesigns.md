# The independent check of the redesigns

A model that wrote no product code ran a new harness with [the earlier method](audit.md#method). Three nodes, two Java producers, HTTP events and
batches, a reader, a subscriber and a mock service shared four cores, at a load average of 60 to 160. The runs have about 1,200 events/s, plus bursts of
20,000 or 30,000 events of 1 ms that overload the nodes, and say nothing about speed. Not covered: cut links, TLS, S3, at-most-once calls and upgrades.

| promise | check |
| --- | --- |
| An acknowledged input runs once, in order, with its reply; none is acknowledged while two disks are stalled | outcomes against receipts |
| State, map entries, emits and messages follow one serial history, also through eviction, index merges and splits | a model of each key |
| Reads are linearizable, also across an election without a timeout | read intervals against receipts |
| A call has one id and one request, and its handler sees an answer to it | the service's log |
| Timers fire once, never early, in order with inputs and behind no watermark; within 5 s outside faults | a model of each key's timer |
| Overload ends | each burst drains |
| A damaged index file or log summary changes no answer | flipped bits, truncations and swapped files, while the node is down |
| A journal is complete through the archive and a restore; `backup expire` keeps the later records and the latest restore point | all pages of nine keys, against receipts |
| The direct JSON path equals the general one | 8,525 lines of results for directed classes and documents, before and after it: no difference |

| seed | code | faults | invocations | result |
| --- | --- | --- | --- | --- |
| 201 | work classes, row dictionary | kills, SIGTERM, pauses of a node and a client, stalled disks, an emptied disk, 2 bursts | 247,334 | passed |
| 202 | splits, before they were merged | 7 splits, between kills, a pause and 2 bursts | 286,554 | 39 late timers |
| 203 | the row table, with `limits.dirty-state=4MiB` and `limits.row-index=64KiB` | kills, damaged index files, an emptied disk, a burst | 275,994 | 23 late timers |
| 204 | archived journals | kills, 2 emptied disks; then a restore, an expiry of 775 objects, and another restore | 181,083 | passed |
| 205 | immediate elections | 7 kills, stalled disks, a burst | 230,046 | passed |
| 206 | one seal per batch, before it was merged; log summaries | kills, damaged summaries, stalled disks, 2 bursts | 256,896 | 71 late timers |

No run had a loss or a wrong answer. The late timers were at most 8.8 s late.

| find | cause |
| --- | --- |
| [SILENT-F1](bugs/SILENT-F1-handover-restarts-wait.md) | The sampled late timers of seeds 202, 203 and 206 followed changes of leader while a client was silent |
| CLOSE-F1 | 30 of 40 clients that were closed normally stayed registered, so timers waited for them. Found because each run's clients became silent at its end |
| One timer of seed 203 | 8.8 s late in a burst that began during handovers. SILENT-F1 explains about 4 s, and the rest was not traced |

## After the last fixes, at `e70d416b`

| check | result |
| --- | --- |
| Seed 208: 10 faults, 2 bursts, an archive and small row limits; then a restore | 238,294 invocations, passed. No timer outside a fault was over 1.7 s late. Before the faults, 84 of the hot key's 96 firings were complete |
| Simulator seeds 9,410,001 to 9,410,400 | passed |
| The [clock cases](audit-phase-1-fixes.md) | 216 timers, none early, at most 0.1 s late |
| CLOSE-F1, SOURCE-F1, SOURCE-F2 | Their reproductions no longer show them. SOURCE-F3 remains, in 2 of 400 firings |
| MIRROR-F3 | Two damaged manifests after a SIGKILL lost nothing; the kill may have missed the window |
| A file-by-file copy of a running sole node that lacked a table file | The node refuses to start, and names the partition |

Seed 207 (95,693 invocations and a restore) passed just before, and `bin/dockslip demo` passed on a fresh clone of `eeb1bfc8`.
