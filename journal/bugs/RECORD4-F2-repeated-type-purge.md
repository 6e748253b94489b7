# RECORD4-F2: a repeated purge of a key type deleted later keys

**Found by** a model tester. A type was purged, deployed again, used, and removed. The old purge's second HTTP request then arrived again, and deleted all 20 new keys.

**Cause.** Unlike the other bulk deletions, this one had no bound in its page token.

**Fix.** The token has the record index of the first request. A key that was created later and has data ends the purge with `CONFLICT`. The dead letters get their usual bound.

| option | why not |
| --- | --- |
| The deployment's sequence as the bound | It does not change if the nodes restart with another configured jar |
| Refuse any key with a later record | A removed type's timers still pause their keys, which is a record, so a long purge would fail |
| Skip the later keys | The purge would report success, and leave keys of the type |

**Test.** `ClusterOperationsTest.repeatedPurgeOfAKeyTypeSparesKeysThatWereCreatedSince`.

**Limit.** A key that existed at the first request, and that an interrupted purge has left, is deleted with whatever it has gained since.
