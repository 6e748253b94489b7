# ELECT-F3: a copy with equal events exits after a recovery

- **Found by** the independent audit of elections. An idle cluster was stopped node by node and copied. The first copy was recovered alone, and the
  other two later exited with status 70. On the previous release they catch up. Emptying them loses nothing.
- **Cause:** the transfers of leadership wrote no-ops, and the check of [MIRROR-F2](MIRROR-F2-newer-copy-after-recovery.md) compares only entry ids.
- **No fix was tried.** It would have to read all entries after the common prefix, and prove that none has an effect. An error there would overwrite events.
- **Test:** `LateCopyTest.copyRejoinsIfItsNewerEntriesHoldNoEvent`, an expected failure.

**Since [the online recovery](../recovery.md):** Copies are compared by their last change of a row (`LateCopyTest`).
