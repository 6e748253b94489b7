# RECORD3-F2: a delayed purge deleted the inputs of an erased key's later life

Found by a model tester that checked a record of requests. A key was erased between the two requests of `purge-inbox`, paused again and accepted 5 inputs. The second request deleted them.

**Cause.** A purge is bounded by an inbox sequence, and guarded by the key's command version. An erasure restarts the sequences, and kept the version.

**Fix.** An erasure becomes the key's last command, in a row without its name. A purge also waits while the key is being erased.

**Cost.** One more small row per erasure, for up to two days.

**Test.** `ErasureTest.delayedPurgeDeletesNoInputOfTheKeysLaterLife`.
