# BACKUP-F1, KEYS-F12: a restore erased a live key

Found by model testers of backups and of keys. A key was erased and created again. After a later `recover`, or a restore to a point at which the erasure was unfinished, a restore to the key's second life returned an empty key.

**Cause.** Every ledger item of a later timeline counted as later than the cut. A recovery's timeline archives old entries again, and two timelines can finish one request.

**Fix.** `CutErasures` reads the entry behind such an item. It skips the item if the cut's history has that entry, or the same key and command id. It also skips an entry that only imports a split's rows,
which a design review had suspected. The ledger keeps its format, so this holds for existing archives. See [the design](../repeated-erasures.md).

**Cost.** With erasures in later timelines, a restore also reads the earlier ledgers, and the segments of the items that it compares.

**Tests.** `RepeatedErasureTest.erasureBeforeTheCutIsNotRepeatedAfterARecovery` and `inheritedRequestIsOneErasure`; `ErasureHistoryTest`. No test reaches the imported deletion.
