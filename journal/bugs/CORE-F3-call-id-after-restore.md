# CORE-F3: a restore reused a call id for another request

- **Found by** the independent core audit. A dead letter was redriven, its copy was restored, and the second redrive sent another request under the first one's call id.
- **Cause:** a recovery skips invocation ids, but a dead letter or open invocation in the copy already has one. The ids of its further calls derived from that alone.
- **Fix:** the id of a new call also hashes its service and request. An equal request keeps its id, so the service deduplicates it; another gets a new one. Journaled calls store their ids, so nothing open changes. `replay` recognizes a record with the earlier ids by its first asynchronous call.
- **Wrong guess:** that no id is ever derived twice. A journaled request can contain the id of an asynchronous call, which each run derives again, also on another release. So the new ids start at format 3, and an invocation keeps the form of its first journaled call.
- **Rejected:** hashing the recovery id would repeat the effect of an equal request, and a record does not have that id for `replay`. A new invocation id would change `newId` and the random numbers in journaled requests.
- **Related:** two commands in one second advance the recovery id by 97 days. A later restore then met a higher id on an intact node, which is [CORE-F2](CORE-F2-recovery-id.md).
- **Tests:** `StaleCopyTest.deadLetterThatIsRedrivenAgainAfterARestoreReusesNoCallId` and `CallIdReplayTest`.
- **Cost:** SHA-256 of each request, once; not measured. Until a cluster has format 3, and for the asynchronous calls of an invocation that made a call before that, the old ids remain.
