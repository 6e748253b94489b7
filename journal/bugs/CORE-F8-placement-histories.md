# CORE-F8: a restored control group's placement deleted newer replicas

- **Found by** the independent core audit, from a suspected cause. A restored control group issued placement versions again. Once it passed the lost version, nodes adopted its placement and deleted the replicas that they had received since the backup. Equal versions never converged.
- **Cause:** nodes ordered placements by version alone, which holds only within one history.
- **Fix:** `PlacementMerger` joins the stored and the offered placement group by group. The side with a further recovery wins, and otherwise the later move. Within one history that is the offered placement. Any other result gets a version about a million higher, spreads like a committed one, and the controller continues from it. A handshake also sends an equal version. From format 3, the controller lists each group's recoveries, with the generation that took part. `HistoryGuard` stops a node before it stores a placement that would discard a replica from another history.
- **Rejected:** a recovery id in the version makes the restored history always win, even for partitions that it never ran. Stopping at every fork would stop intact copysets. A recovery id in the generation cannot be told from a number of moves. Keeping an unassigned replica on disk blocks the shared log's reclamation.
- **Tests:** `DiskLossTest.placementWithAnOlderGenerationDeletesNoReplica`, `differentPlacementsWithOneVersionConverge` and `conflictingMoveOfTheSameGenerationDeletesNoReplica`.
- **Cost and limits:** one placement is sent per connection. A node that was listed as lost and returns with its data now stops, until it gets an empty directory. A merge takes members' states from the higher version, so a drain may have to be repeated. At format 2, only generations are compared. A trusted copy from before a completed move was deleted like any former replica, until [RECOVER-F5](RECOVER-F5-copy-before-a-move.md).
