# RACES-F4: a leader with a stalled state store never handed over

**Found by** the independent audit of races.

**Symptom.** While the fsyncs under one node's `state` directory blocked for 60 s, its partitions processed nothing.

**Cause.** A leader starts no run while its rows wait for a checkpoint, but only the log decided a replica's health.

**Fix.** A replica whose full rows have waited 2 s for one checkpoint avoids leadership, like one with a low disk.
It hands over only to a follower that keeps up, and does not take the partition back before the checkpoint ends.

**Test.** `StateStoreStallTest.leaderWithStalledCheckpointHandsOver`.

**Cost.** A leader whose checkpoints are that slow under load also hands over. Not measured.
