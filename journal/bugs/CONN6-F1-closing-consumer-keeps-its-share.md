# CONN6-F1: a closing consumer left its healthy partitions unread for 5 minutes

- **Found by** a model tester, who closed one of two consumers while a partition was unavailable. It was a regression of the [longer wait in `close`](../consumer-handover.md#a-close-during-an-outage).
- **How it showed:** the other instance got the closing one's healthy partitions after 303 s, instead of within 10 s.
- **Cause:** the instance stays in the member list to keep its unacknowledged partitions from being claimed, and every member has a share.
- **Fix:** after 5 s it continues under a name with the prefix `closing:`, to which the others assign nothing. A flag in the request would need new nodes, and a session timeout of 0 would make older ones release its partitions at once.
- **Cost:** two requests. Instances of `103c1311` do not know the prefix, and so still leave it a share.
- **Test:** `ConsumerHandoverTest.closeThatWaitsForSomePartitionsReleasesTheOthers`.
