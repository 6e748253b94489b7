# OPS4-F3 and F4: starts with hundreds of partitions, and `helm rollback`

**Found by** a model tester.

## OPS4-F3: quadratic starts (partly fixed)

A restart with 75, 300 and 600 partitions without checkpoints wrote 34, 505 and 2,000 MiB, and took 10, 57 and 138 s on shared cores.

**Cause.** Each partition is a column family, and RocksDB rewrites the options of all of them whenever it adds or drops one. A start dropped each empty one, and created it again.

**Fix.** A start drops them in one call, and creates them in one. Keeping the empty ones would save those two calls, but would keep a column family for each partition that the node no longer has.

**Test.** `ManyPartitionsTest`.

**Still open.** Each installed snapshot adds one column family and drops another, so a restore of 303 small partitions took 111 s, against 12 s for 6. The Java API cannot turn the options file off.

## OPS4-F4: `helm rollback` leaves a pod's image, and changes its settings (open)

A rollback applies a stored manifest without rendering it, so the chart cannot set `partition` or look up the running settings. A hook that refuses every rollback would also be taken from the earlier revision, and so would not protect
a release of `103c1311`; it was not built. The manual now names the steps that undo a change.

The bug has no expected failure, because it shows only in what `helm` and a StatefulSet controller do, and CI has neither.
