# KEYS-F10: an erased timer name stayed in the row dictionary

Found by a model tester of keys. Eight keys set a timer whose name had an address. After their erasure and the deadline, every node's files still had it.

**Cause.** The dictionary takes a name that eight keys use, and never removes one.

**Fix.** With `erasure.deadline`, it takes no name of a timer or a value. Removing entries would need a scan of all rows, and journals decode old records with the current dictionary.
Names that it took earlier stay; `docs/keys.md` lists that.

**Cost.** With the setting, each row holds its names: 130 bytes for a shipment of `fleet`, by [the dictionary's measurement](../row-dictionary.md). The throughput was not measured.

**Test.** `ErasureTest.timerNameThatManyErasedKeysHaveSharedLeavesTheArchive`.
