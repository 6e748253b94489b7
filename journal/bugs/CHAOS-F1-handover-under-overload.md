# CHAOS-F1: a handover under overload lets a late input precede its timer (closed)

[Submit times and the input watermark](../input-watermark.md) have since replaced the mechanisms and tests below.

**Found** during development, with `bin/chaos overload --seed 42001`. No fault was injected. The live producer was 20 s behind when the controller
gave a slow node's partition to another. The run had 1,061 violations of `TIMER_ORDER` and 498 of `TIMER_DEADLINE`. Its six printed examples all
lie within 4 s after that handover, and the three late timers among them were 5.0 to 5.2 s late. One run of `3f50a6f` with that seed passed.

Full runs of `kill`, `disk`, `interfaces` and `operator` later had 281 to 786 violations of `TIMER_ORDER` each. The first example of each lies within 1 s of a
planned handover after a restart. So overload is not needed: any input that is queued at the last entry gives the successor a grace period of 2 s.

**Cause.** [Announced inputs](K8-slow-resend.md) exist only in the leader's memory. So that they still cancel their timers, the successor's grace period begins
at the oldest announcement that a timer could wait for (AUDIT-F4). Every input that arrives or is announced in that period counts as that old,
also one that was submitted after its timer's due time. Timers that have already waited for announced inputs wait for that period too.

| option | why it was not tried |
| --- | --- |
| Announce each input's age | That is the sound fix. It changes the protocol and the meaning of a grace period, and no time was left to test that |
| Postpone balancing while timers wait for announced inputs | A slow node, whose producers are always behind, would never shed a partition |
| Undo the fix of AUDIT-F4 | Timers that were cancelled in time would fire. That is worse than accepting a ping that is a few seconds late |

**Attempt, not merged.** A planned handover spilled up to 512 KiB of its queue, and stored the announcement times and the hashes of the other queued keys in its last header.
The successor then backdated only those inputs. Spilling everything had failed first: cold code stored under 5,000 of 9,000 inputs in 100 ms, and a transfer waits 200 ms.

An independent audit found no late cancellation in 12 handovers with it. But timers that were cancelled in time now fired, which is worse:

| case, with SIGTERM of the leader | rounds with such a timer | without the attempt |
| --- | --- | --- |
| HANDOFF-F1: 4,000 inputs behind, and another client's input 0.2 s after the due time | 4 of 4 | 0 of 4 |
| HANDOFF-F2: over 120,000 inputs buffered, and a cancellation just after the handover | 6 of 8 | 0 of 8 |
| HANDOFF-F2: 75 to 100 MB buffered | 3 of 6 | 0 of 6 |
| HANDOFF-F2: a cluster of format 2, and 3,000 to 6,000 inputs behind | 3 of 3 | 0 of 3 |

Those are K8's limits, which the wide grace period hides during a handover. So K8 has to be fixed first.

**Test.** `BufferedInputTest.plannedHandoverDoesNotLetALateInputCancelItsTimer` is the expected failure.
