# OPS5-F3 and OPS5-F4: `recover` did not search for lost calls

Found by a model tester. Recorded calls were sent again under new ids, while `enable-calls` said that their keys stay paused.

| trigger | repeats without a pause | cause |
| --- | --- | --- |
| F3: a copy from before the upgrade to format 5 | 18 and 8 of 24 | A leader searched only if it started at format 5. The copy brings format 4 back, for moments, or for as long as a node is lost |
| F4: a second `--source-node`, or `--accept-empty-partitions` | 11 and 8 | An interval from 1970 was not searched, because that would pause every key that has ever called |

**Fix.** The search runs at every format. A node of format 4 stores the rows of an unknown table without reading them.
An interval from 1970 is searched too. A record now has its leader's term, so the group's recoveries tell whether the surviving log has that entry.
The commit index alone would not: a source's uncommitted tail can reach past an entry that a later leader has committed.

`enable-calls --accept-loss` also ended a search that was making progress, and claimed the pauses without any archive. The partition now refuses it until the search has ended or the archive fails, and the command asks each partition whether its search is complete.

**Cost.** `enable-calls --accept-loss` can time out during a long search. A record grows by up to 9 bytes. An interval from 1970 reads all records that the archive keeps. In it, a call that an ancestor has recorded, or that precedes a restore, pauses its key even if it has survived.

**Other readers of the format.** The resend and the origins of messages read the current placement. Only the range of an output's sequences is chosen when a leader starts, so a recovery from copies of format 4 reuses sequences, as in [OPS4-F1](OPS4-F1-sequences-fall-in-an-upgrade.md).

**On real nodes.** Both scripts now find no repeat without a pause. With one node of `103c1311` after the recovery, 24 of 24 keys were paused, and that node led splits of those partitions. As a leader, it shows the pause as an operator's.

**Tests.** `RecoveredCallTest`, and `SplitFaultTest.childThatStartsWithoutKeysPausesThoseOfItsRecordedCalls`.
