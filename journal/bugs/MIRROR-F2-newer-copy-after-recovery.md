# MIRROR-F2: a newer copy that started after a recovery was overwritten

- **Found by** the independent audit of the manifest mirror. Two nodes were listed as lost, and later started with newer copies than the one that
  served. They caught up without an error, and 40 of 40 events were gone from their directories.
- **Cause:** `HistoryGuard.hasMissedRecovery` and `Follower.checkNotNewerThanRecovery` exempt an untrusted copy, because a minority of copies must
  catch up without a command. For a trusted copy, only the second check applied, and a snapshot bypassed it. Nothing stored where a recovery had continued.
- **Fix:** each replica stores the entry that precedes a recovery's first one, in the log's metadata. A follower whose log predates its leader's recovery
  queries those points, and accepts no snapshot or replacing append until it has them (`RecoveryPointGuard`). It exits if its log is newer.
  An empty follower stores them too, so it can answer once it leads.
- **Rejected:** points in the placement or the snapshot. Both need format 3, and a cluster with lost members stays at format 2.
- **Test:** `LateCopyTest`. It recovers from the refused copy and counts its events; the earlier expected failure asserted only readiness. It also covers older and equal copies.
- **Wrong guess:** a test with a trusted copy, against a recovered log with uncommitted entries, passed without the fix. It fails with an untrusted one.
- **Cost:** a round trip per missed recovery, and one write before the snapshot. A copy whose only newer entries hold no event also exits.
- **Limit:** the previous release stores no points and answers no query. If it leads, or applied a recovery that has left the retained log, only the two
  earlier checks apply. Refusing then would also stop every older copy.

**Since [the online recovery](../recovery.md):** The points are in the placement, and an unknown one includes nothing (`LateCopyTest`).
