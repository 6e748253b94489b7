# D3: documents that disagreed, or were weaker than the requirements

**Found.** By the independent reader who listed the promises. Each line was decided by reading the code. Only the linked bugs have tests.

| id | subject | result |
| --- | --- | --- |
| WEAKER-1 | Exactly-once emits need a stored cursor | Impossible otherwise: a consumer that crashes between its effect and its acknowledgement looks like one that crashed before the effect |
| WEAKER-2 | Timers wait for their key | The [example is fixed](WEAKER-2-check-in-behind-call.md). In general, the required one invocation per key at a time excludes it |
| WEAKER-3 | Overload was exempt from the 5 s | [Fixed](K1-timers-behind-input.md), and the exemption removed |
| WEAKER-4 | Timers need a majority of right clocks | Impossible otherwise: two equally wrong clocks look like one wrong clock |
| WEAKER-5 | A call can repeat or stay unsent | Impossible otherwise: no sender can recall a delayed request, knows a lost history, or can tell a lost request from a lost response |
| WEAKER-6 | Calls commit an intent before their record | Kept. Without the intent, a failover could send another request for an invocation whose first one took effect |
| WEAKER-7 | A redriven or refused input runs after later ones | Kept. Both are reported to the sender first. `Previous-Idempotency-Key` and source positions keep the order |
| WEAKER-8 | Timers and messages filled the disk | [Fixed](K6-growth-past-limits.md). Emits cannot be kept for a subscription that nobody has named |
| WEAKER-9 | A storm delayed live input | [Input has a share of the time](REVIEW-F1-timers-starve-input.md); the large storm was not measured again. 5,000 sequential calls per second would need a round trip of 0.2 ms |
| DISAGREEMENT-1 | Grace period of 4 s, or 8 s | Not changed in the code. The 8 s apply only to a storm that an outage has already made late, and let its cancelling resends arrive. The setting links to that |
| DISAGREEMENT-2 | A spinning handler keeps its core | The stronger statement was true; the other is gone |
| DISAGREEMENT-3 | 1,024 runs per node or partition | Both bounds exist, and are now named together |
| DISAGREEMENT-4 | A key affects no other | The bugs [K7](K7-one-key-fills-quota.md) and [K3](K3-several-nodes.md) |
| DISAGREEMENT-5 | A purged input is `FAILED` | A slip: the tables of outcomes now name purges |
| DISAGREEMENT-6 | Required fields of a ping | A slip. Requiring them would break the documented requests |
| DISAGREEMENT-7 | A later input runs after a timer | The guarantee stands, and `TimerOrderTest` checks it. The chaos checker cannot see a grace period, so it still checks this only on a healthy cluster |
| DISAGREEMENT-8 | A prefix of a producer's inputs | A slip in a checker's description |
| DISAGREEMENT-9 | A call's new deadline | A slip: the service's window starts only with an attempt |
| DISAGREEMENT-10 | A restored minority loses nothing | [Impossible](K5-undetected-rollback.md) for an undetectable rollback. The promise now links to that exception |
| DISAGREEMENT-11 | A refused command changes nothing | [Fixed](SIBLING-partial-command.md): a command that may have had an effect is reported as unknown |
| DISAGREEMENT-12 | An oversized response throws | A slip. Throwing would let a key continue past a call that took effect |
| DISAGREEMENT-13 | Deleting the last subscription | A slip: the runbook lacked `output discard` |
| DISAGREEMENT-14 | `dockslip_disk_space_low` | A slip in the document and the metric's help text |
| DISAGREEMENT-15 | The supervisor's timeout | A slip: the unit and the manifest now state the rule |
| DISAGREEMENT-16 | `System.exit` | [Fixed](K3-several-nodes.md) for method handles. Generated code, and a node without a jar, remain under K3 |
| DISAGREEMENT-17 | Equal values have equal bytes | Kept. A declared `LinkedHashSet` must come back in its order, so that order is part of its value |
