# OPS-F8: an erased key stayed in the child of a waiting split

**Found by** a model tester of the operator's tools.

**Symptom.** A split had copied its rows and waited for a stopped node, and keys of the moving range were erased. After 40 s, with an `erasure.deadline` of 16 s, the running nodes' `state` files still held the values. `dockslip_erasure_lag_seconds` was 5, so no alert fired.

**Cause.** An erasure omits a pending child, and `RangeExport.advance` sent it the deletions only after all its voters had the previous batch. The purge took the child's rows for live ones.

**Fix.** After a quarter of `erasure.deadline` the copy starts again, and the child's running replicas delete its rows (`dd809e0c`). [SPLIT-F5](SPLIT-F5-drain-ignores-child.md) had the same gap in drains.

**Cost.** The rows are copied again.

**Test.** `PendingChildTest`.
