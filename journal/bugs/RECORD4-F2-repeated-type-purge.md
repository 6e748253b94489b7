# RECORD4-F2: a repeated purge of a key type deleted later keys

**Found by** a model tester. A type was purged, deployed again, used, and removed. The old purge's second HTTP request then arrived again, and deleted all 20 new keys.

**Cause.** Unlike the other bulk deletions, this one had no bound in its page token.

**Fix.** The token has the record index of the first request. A key that was created later ends the purge with `CONFLICT`, unless a late message has only paused it. The first version required such a key to have state, and a second
tester lost 10 paused keys and 10 dead letters to that (QUEUE2-F2).

| option | why not |
| --- | --- |
| The deployment's sequence as the bound | It does not change if the nodes restart with another configured jar |
| Refuse any key with a later record | A removed type's timers still pause their keys, which is a record, so a long purge would fail |
| Refuse every later key | A message that is still on its way at the first request would fail the purge |
| Skip the later keys | The purge would report success, and leave keys of the type |

**Test.** `ClusterOperationsTest.repeatedPurgeOfAKeyTypeSparesKeysThatWereCreatedSince`.

**Limit.** A key that existed at the first request, and that an interrupted purge has left, is deleted with whatever it has gained since. So is a later key without state that a message has paused.
