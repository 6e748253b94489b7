# STORM-F1, J23: the calls of overdue timers use half of the permitted rate

**Found by** a model tester on nine machines, where the last texts after a power loss went out at 2,000 to 2,400 a second against a limit of 5,000, beside idle cores. The run on
[sixty nodes](../million-events.md#sixty-nodes) had sent 220 to 430 against 800.

**Cause.** At each tick, `PermitIssuer` first gave the backlog its reserved quarter of the tokens, then served live calls, and then offered the rest to the backlog. But a grant ends its demand, and the
quarter was divided among all of the backlog's demands. Once it had a permit for each node, none was left for the third step. The bucket of 20 ms stayed full, and the backlog got a quarter
of it every 10 ms: half of the sustained 89%. `RateLimitTest` has two tokens per tick and five nodes, so there, some demand always remained.

**Fix.** The backlog's one grant has the larger of its quarter and the tokens that live demands do not ask for. It changes no message, and costs nothing.

**Test.** `PermitIssuerTest` runs the issuer and the holders in virtual time. With stalls, every event loop stops for half of the time, for up to 30 ms at once. Cells are percent of the limit.

| nodes with a backlog | limit per second | one-way delay, ms | stalls | before | after |
| --- | --- | --- | --- | --- | --- |
| 9 | 5,000 | 1 | no | 45 | 89 |
| 9 | 5,000 | 1 | yes | 28 | 76 |
| 1 | 5,000 | 40 | no | 33 | 89 |
| 3 | 800 | 5 | no | 47 | 89 |
| 3 | 800 | 10 | yes | 29 | 77 |
| 60 | 800 | 10 | yes | 79 | 79 |

The first row is the 2,230 a second of the nine machines. The rows with three nodes give 230 to 380, close to the sixty nodes' figures, but the last row shows no loss.
So this explains J23 only if most of its backlog was on a few nodes at a time, which that run did not record. Neither cluster was run again.

**Wrong guesses.** We had suspected permits that expire, and the [budget for backlogs](../work-classes.md), whose floor on four cores happens to be 2,500 calls a second too.

**Tried and dropped.** Sixty nodes with a backlog exchange 8,500 permit messages a second. Spacing a node's demands by the size of its last grant halved that, but nine distant nodes then
used 67% of the limit instead of 89%. What stalls still cost is the bucket's overflow: a larger bucket would lower the sustained rate of every cluster.

**What remains.** Real nodes that were starved of CPU time sent 50 to 105 texts a second of a possible 143, in an outage at a fifth of `fleet`'s size. They reached 143 as soon as the input had caught up, so the texts ended
about 7 s after it. We did not separate the overflow from permits that are renewed after a wait for a core. An untried idea is to grant overflowed tokens with an earlier timestamp, which shortens their validity by their age.

**On three real nodes,** 30,000 timers were overdue after a kill of all nodes, with a limit of 800 texts a second and live input. `103c1311` sent 348 to 359 a second, which is within the range of J23, and the fixed build 710 to 715.
