# DEPLOY2-F4: a node of format 4 could not replay a REST parameter's new form

- **Found by** a model tester of the fix of [SPEC-F6](SPEC-F6-parameter-format.md), which caused it. One of three nodes was upgraded, journaled calls with the time `10:30:00Z`, and stopped before their answers. 24 of 60 keys paused as nondeterministic. No call was repeated or lost.
- **Cause:** the earlier release replays the handler with `10:30Z`, and compares bytes.
- **Fix:** a node whose log the earlier release has created keeps the earlier form until the cluster has format 5. A log that founds or restores a cluster gets a flag in its metadata, which that release ignores. A run in either form accepts a journaled request in the other.
- **Rejected:** deciding by the cluster's format alone. A new or restored cluster has format 4 for its first seconds too, and would send requests that a service refuses. Holding such calls until format 5 would block their keys for the whole upgrade.
- **Cost and limits:** the fix of SPEC-F6 takes effect only at the end of the upgrade. At first, every new log got the flag, so a node that joined with an empty disk during the upgrade used the new form. On real nodes, that paused 24 of 60 keys. It now uses the earlier one, and pauses none. It does so also in a new cluster that has not reached format 5 yet.
- **Test:** `MixedReleaseCallTest`.
