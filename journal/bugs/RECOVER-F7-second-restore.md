# RECOVER-F7: a second restore fenced named producers

- **Found by** the independent recovery audit. One copyset was restored with a fast clock, and then again with a right one. Every opening of a producer failed as superseded.
- **Cause:** [CORE-F2](CORE-F2-recovery-id.md) advances a recovery id only past those that the group's replicas know. All had lost the first id, and another copyset held epochs from its range.
- **Fix:** a replica that is about to win a first election advances its id past the last one that the placement lists. The 3 s before that election bring it the other members' placement.
- **Rejected:** advancing when the placement arrives would make a replica that has only missed the election start a second recovery.
- **Test:** `StaleCopyTest.secondRestoreOfACopysetExceedsTheIdsOfOneWithAFastClock`.
- **Cost and limits:** one more poll. It needs format 3, and a running node that was not restored.
