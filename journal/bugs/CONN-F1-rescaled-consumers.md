# CONN-F1: consumers that changed `member_count` repeated effects

**Symptom.** A model tester's Python consumers followed the manual from two members to one and back. Member 1 repeated 500 of 3,000 effects.

**Cause.** A claim took the stored cursor's position, although another member had since handled and acknowledged later emits. A second, lagging subscription kept those emits readable; without it, the fetch failed as too old.

**Fix.** A claim with a cursor behind the acknowledgement gets 409, and names both ways on.

| option | verdict |
| --- | --- |
| Start at the later position | Silently skips the emits whose effects a restored database has lost |
| Tell the two cases apart by epoch | A restored database also holds an earlier epoch |
| **Refuse, unless the claim has `rewind`** | Chosen |

The comparison needs the claim's answer, so a refused claim has still fenced the earlier consumers, and its outcome is `unknown`. Java consumers share one cursor for each partition, so a change of members cannot leave a stale one.

**Cost.** A program that deliberately claims with an old cursor must add `rewind`.

**Test.** `test_cursor_behind_the_acknowledgement_needs_rewind` in `clients/python/tests/test_cluster.py`.
