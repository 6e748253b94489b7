# SIGTERM-F1, RECORD2-F10: on very slow links, a shutdown abandoned answered calls

- **Found by** the independent audit of the shutdown fixes, and again by a model tester. With 120 responses of 900 KB on links of 2.5 MB/s, 12 to 21 calls ended as unknown. With 40 of 200 KB on links of 60 KB/s, all did.
- **Cause:** past the service timeout, a shutdown waited only if a result had committed in the last 3 s. One entry can take longer although bytes flow. The followers also replace a leader whose heartbeats are queued for 10 s.
- **Fix:** while a result is uncommitted, a delayed pong counts as progress, since a peer sends one only while bytes arrive. The node also reports that state in its own pongs, which do not queue behind its entries. Its followers then start no election because of the queue, and wait for it if they stop too.
- **Wrong guess:** counting bytes alone would suffice. The simulated leader was then deposed after 10.8 s.
- **Cost:** the exit and the partition's handover wait for the transfer, which exceeds the documented bound as in AUDIT-F5. A supervisor that kills the node earlier still causes unknown outcomes. The tester's script does so after 20 s, when 9 of 40 results had crossed the link. With 240 s it has none, and the previous release has 40. [RECORD2-F10](RECORD2-F10-responses-sent-twice.md) shortens the wait.
- **Tests:** `ShutdownDeadlineTest.resultsCommitBeforeTheExitIfTheFirstCommitOutlastsTheServiceTimeout` and `followersWaitWhileTheFirstResultsAreStillArriving`. The first one's limit on the exit rose from 120 s to 400 s, because its results need 180 s on its links.
