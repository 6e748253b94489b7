# A snapshot fills the disk of its receiver

**Found by** an independent audit, by reading the code, without a reproduction on a real node.

**Cause.** A receiver wrote every chunk, whatever space was left.

**Fix.** At the second disk threshold (see K6), the receiver discards the snapshot, and its sender tries again.

**Test.** `ResourceLimitTest.nodeWithoutDiskReserveInstallsNoSnapshotUntilItHasSpace`.

**Cost.** A snapshot that does not fit is sent repeatedly, and each time briefly stops the handlers that the receiver
leads.
