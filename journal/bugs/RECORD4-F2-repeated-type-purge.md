# RECORD4-F2: a repeated purge of a key type deleted later keys

**Found by** a model tester. A type was purged, deployed again, used, and removed. The old purge's second HTTP request then arrived again, and deleted all 20 new keys.

**Cause.** Unlike the other bulk deletions, this one had no bound in its page token.

**Fix.** The token has the record index and the last dead letter of the first request. A key that was created later ends the purge with `CONFLICT`, and later dead letters stay.
Two earlier versions made an exception for a key that a late message had paused. The first took every key without state for such a key (QUEUE2-F2), and the second is [CONN5-F4](CONN5-F4-later-keys-of-a-purged-type.md).

| option | why not |
| --- | --- |
| The deployment's sequence as the bound | It does not change if the nodes restart with another configured jar |
| Refuse any key with a later record | A removed type's timers still pause their keys, which is a record, so a long purge would fail |
| Delete a later key that only has messages | They may have been sent while the type was deployed again |
| Skip the later keys | The purge would report success, and leave keys of the type |

**Test.** `ClusterOperationsTest.repeatedPurgeOfAKeyTypeSparesKeysThatWereCreatedSince`.

**Limit.** A key that existed at the first request, that the purge has not reached, and that has an input waiting or paused, is deleted with whatever it has gained since.
Its row has only the index of its last record, which a removed type's timer also advances. A fix needs the index of the last completed invocation in every key's row, and was not attempted.
`delayedPurgeOfAKeyTypeSparesAKeyThatHasRunSinceAndHasAnOpenInput` is an expected failure.
A later tester showed this on real nodes with a timer that pauses the key (CONN7-F1). Its idea needs no change to the keys' rows: the partition could store the last index at which
a leader's application had the type, and refuse a lower bound. That is untried too.
