# CLUSTER-F2: `force-recover` deleted the newest survivor

- **Found by** the independent cluster audit. With an old or empty node 1 and an intact node 2, 200 acknowledged events were missing.
- **Cause:** the command chose the survivor with the lowest id, and deleted the others offline. An intact survivor that had not yet met a restored one saw a majority, did nothing, and was overwritten.
- **Fix:** the command changes no log or rows. It stores the lost ids and a new recovery term in the hard state. The first election excludes those ids, and `NewestLogPoll` covers all surviving members, learners too. The winner appends the reduced membership. A sole survivor that is empty starts no partition. Making the winner the sole voter without an election was rejected: an outdated poll response could give two leaders.
- **Test:** `RestoreTest.forcedRecoveryContinuesFromTheNewestSurvivor` and `forcedRecoveryKeepsTheOnlyCopyIfTheOtherSurvivorIsEmpty`.
- **Cost and limits:** a partition waits for every survivor. The hard state has trailing values, and the command lists no discarded groups.
