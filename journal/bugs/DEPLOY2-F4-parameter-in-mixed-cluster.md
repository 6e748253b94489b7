# DEPLOY2-F4: a node of format 4 cannot replay a REST parameter's new form (open)

- **Found by** a model tester of the fix of [SPEC-F6](SPEC-F6-parameter-format.md), which caused it. One of three nodes was upgraded, journaled calls with the time `10:30:00Z`, and stopped before their answers. 24 of 60 keys paused as nondeterministic. No call was repeated or lost.
- **Cause:** the earlier release replays the handler with `10:30Z`, and compares bytes.
- **Considered, and not built:** using the earlier form while the cluster's format is 4. A new or restored cluster has that format for its first seconds too, and would then journal requests that a service refuses, which is worse than a pause. `RestRequest` also formats a value without access to the run.
- **Workaround:** retry the paused keys once all nodes are upgraded.
- **Test:** `MixedReleaseCallTest.parameterIsJournaledAsFormat4ReplaysIt` is the expected failure.
