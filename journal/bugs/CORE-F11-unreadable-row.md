# CORE-F11: an unreadable row was not recorded as corruption

Found by a review of the code. A bad sector in a row segment would stop the node at each start, with the same
store.

**Cause.** Only a wrong checksum or a short file counted as corruption.

**Fix.** A read that fails three times counts too, so the next start repairs the store from the other
replicas. A volume that is gone as a whole cannot take the marker either, and so is not discarded.

**Test.** `RocksDbStateStoreTest.unreadableRowIsCorruption`, with a closed channel. No real bad sector was
tried.

**Cost and limits.** A read error that outlasts three immediate attempts costs a copy of the store.
