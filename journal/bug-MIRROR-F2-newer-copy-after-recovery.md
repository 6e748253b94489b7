# MIRROR-F2: a newer copy that starts after a recovery is overwritten (open)

- **Found by** the independent tester of the manifest mirror. Two nodes were listed as lost, and later started with newer copies than the one that
  served. They caught up without an error, and 40 of 40 events were gone from their directories. The backup itself is unchanged.
- **Cause:** `HistoryGuard.hasMissedRecovery` and `Follower.checkNotNewerThanRecovery` exempt an untrusted copy, because a minority of copies must
  catch up without a command. For a trusted copy, only the second check applies, and a snapshot bypasses it.
- **Not attempted.** A fix needs the index at which each recovery continued, which the placement does not store.
- **Test:** `SoleCopyTest.newerCopyOfALostNodeIsNotOverwritten`, an expected failure.
