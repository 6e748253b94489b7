# K14: a delayed command undid a later one

Found by an audit of the commands. A delayed `node drain` undid an activation, a delayed `discard` deleted a
letter that had failed again, and a node ran an HTTP command long after its sender had given up. Under load, a
redrive also failed with "may have taken effect" during a handover.

**Cause.** Those commands had no condition and no stored id, and a node started whatever its socket held.

**Fix.** `ChangeMemberState` names a placement version, and the controller refuses it if another command on
that node, or its own election, is later. A redrive or discard is conditional on the letter's version, and
stores its id so that a repeated attempt succeeds. An HTTP command starts only after a further poll of its
socket has shown it open.

**Other attempts.** The first test of the drain sent the earlier request twice. Without a version, that cannot
be told from two commands, so the test now delays a real client's attempt.

**Test.** `ClusterOperationsTest.delayedDrainDoesNotUndoALaterActivation`, two tests in `DelayedCommandTest`,
and `HttpFaultTest.commandThatItsSenderHasAbandonedDoesNotStart`.

**Cost and limits.** A redrive or discard takes two round trips, and one row for up to 48 hours. Member
commands are conditional from format 3 on, and not for earlier clients. An HTTP request that the network or a
proxy delays, without the close that follows it, still runs late. No node can prevent that: its bytes equal
those of a new command, and only a precondition from the sender would differ.
`HttpFaultTest.commandThatAProxyHasDelayedDoesNotUndoALaterOne` failed for that reason, until the change below.

**The simulator's coverage.** After these fixes were merged, none of the 103 seeds of `SimulationTest` removed
a node, which the test requires. Of 300 other seeds, 8 did with the fixes and 12 without. Resending a refused
member command at once did not change the result, and was dropped. The test keeps its seeds and assertions,
and now also runs eight seeds that were selected because they remove a node.

## The precondition

A delayed request equals a new one byte for byte, so the sender has to name the state that it means.

| option | verdict |
| --- | --- |
| A version in each read, for `If-Match` | Keys have one, but a bulk deletion has a bound on each partition, and no read returns those |
| A time from the sender, as `If-Unmodified-Since` | Depends on the sender's clock, and on storing a time with every target |
| An `Idempotency-Key` on commands | Stops a repetition, but not a first attempt that arrives late |
| **Expose the client's own first step** | Chosen. Every command already read its targets' state, and then applied itself to that. The first HTTP request returns that state as an `ETag` with status 428, and the second takes the other step |

It needed no stored change, and one class covers all ten routes. Writing its test showed that a bulk discard deleted a letter
that was redriven and had failed again, because its bound was an invocation id. The bound is now the sequence of the letter's emit.

A claim stays unconditional. A late one fences a consumer, which is told so and claims again from its stored cursor, so it
costs time only. A precondition would have broken every HTTP consumer for that.
