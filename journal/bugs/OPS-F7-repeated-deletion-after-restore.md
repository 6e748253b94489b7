# OPS-F7: a bulk deletion that was repeated after a restore deleted later dead letters

- **Found by** a model tester, on real nodes.
- **How it showed:** a restore went back to before the letters that an `ETag` covered. The repeated request deleted 20 new ones.
- **Cause:** a purge's bound is a position, which a restore or a recovery issues again.
- **Fix:** the page token of every purge carries the partition's recovery id, and the leader refuses another with `CONFLICT`. A timeline in the entity tag would have missed a Java client's retries, and a gateway with an old placement. Earlier releases ignore the field.
- **Cost:** a purge that a recovery interrupts must be started again.
- **Test:** `RepeatedCommandTest.bulkDiscardDeletesNoLetterFromAfterARecovery`.
