# CONN5-F4: a delayed purge of a key type still deleted later data

**Found by** a model tester of the fix of [RECORD4-F2](RECORD4-F2-repeated-type-purge.md), who found the first two rows. Its review found the others. In each, a type is removed, a purge starts, and the type is deployed, used and removed again. Then the purge's second request arrives.

| deleted | cause | fix |
| --- | --- | --- |
| A later key whose first event was being retried | A key without a record had no creation index | A new row stores the index of its entry |
| A later dead letter without a key | The bound for letters was taken after the last key | The first request puts it into the token |
| A later key that a message had created | It looked like one that a late message had paused, which the purge must delete | The exception is gone. The client reads all bounds twice, and late messages arrive before the first round ends |
| The later state of a key that the purge had not reached | Only the creation was compared | A later record of a key without open inputs is a conflict |

The first request now also commits an entry, so that no later key of an idle partition has the index of the bound.
On three real nodes, all four cases lost their data before. Now the letter stays, and the others get 409.

**Cost.** One more round of requests per purge. A client of an earlier release reads the bounds once, so a late message makes it start a new purge.

**Tests.** The three `repeatedPurgeOfAKeyType` tests of `ClusterOperationsTest`, and `delayedPurgeOfAKeyTypeSparesAKeyThatHasRunSince`. `undeliveredMessageDoesNotRecreateAPurgedKey` covers the late message.
