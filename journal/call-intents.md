# Call intents and ids

## Problem

A payment hold must reach the service under exactly one id, whichever node dies when.

## Stable ids are not enough

Suppose that the id derives from the input. The owner calls for input A and dies before it commits.
The new owner receives input B of the same key first, finds no hold in the state, and calls under
B's id. Both ids are stable, and there are two holds. If A's producer never returns, nobody even
knows about the first.

| option | commits for k calls | verdict |
| --- | --- | --- |
| Call, then commit the record | 1 | the duplicate above |
| Commit every input before running it | k + 2, and 2 without a call | 99% of events make no call and would pay twice |
| Commit an intent before each call | k + 1, and 1 without a call | chosen |

The intent is the key's *open invocation* row: input, invocation id, time, earlier results and the
exact request. A second row puts the request into the service's queue. The request reaches the call
scheduler only from that entry's commit callback, so a stale leader, which cannot commit, can only
repeat bytes that are already committed. Any leader runs a key's open invocation before its other
inputs.

## Suspending a handler

| option | 100,000 waiting keys | simulator | recovery path |
| --- | --- | --- | --- |
| Park a virtual thread | a stack and the decoded state for each | needs control of the thread scheduler | replay, used only after a failover |
| Unwind, and replay once the result is journaled | rows, which spill to disk | single-threaded | the same as the normal path |

We chose replay. It costs k + 1 runs for k calls, which is quadratic, so calls are limited to 256
per invocation. The deciding argument was the last column: every call exercises the recovery path,
so a handler that puts `Instant.now()` into a request fails in its first test, and not during the
first production failover. The unwinding `Error` can be caught, so the context remembers the
suspension and ignores whatever the run does afterwards.

## Ids

An id is SHA-256 of the cluster id, key type, key, invocation id, purpose, call name and occurrence.
The [audit](audit.md#warnings-and-caveats) added the time of the partition's first invocation.

- The invocation id is a counter of the partition, not of the key, so deleting a key cannot repeat it.
- A stale leader can assign the same number to another input, but that id never leaves the node,
  because its intent cannot commit.
- Calls, asynchronous calls, `newId` and the random seed have separate purposes. With one shared
  counter, a deployment that adds an earlier `callAsync` of the same name would hand it the id of
  the open synchronous call.

## Answers that say nothing

The next two paragraphs proved wrong. See [call outcomes](call-outcomes.md) and [failing calls](failing-calls.md).

A 401, 403, 404 or 405 looks like a refusal, but after an attempt whose response was lost it does
not say whether that attempt succeeded: credentials expire, and routes vanish during a deployment.
They are retried. A 422 is a refusal. The Idempotency-Key draft uses it for a changed payload, which
cannot happen here since the bytes are journaled, and many services use it for validation errors.

The circuit breaker is the concurrency limit: minus one per ambiguous attempt, plus one per definite
one. Halving on failure was rejected on paper, because a service that fails 5% of its calls at
random would be held at a very low concurrency.

Sending stops at nine tenths of the service's idempotency window. The lease and the deadline are
checked before each attempt, but a process can be paused between the check and the write, so a
request can still arrive late. Only the service can close that race.

## Deadlines under uncertain clocks

A deadline counts from the clock's lower bound. With one clock behind and one replica down, that
bound lags, and `random` seed 7104 expired calls that nobody had sent.

| option | verdict |
| --- | --- |
| Count from the upper bound | unsafe: a clock that is ahead extends the attempts beyond the window |
| Also store a time before which no attempt starts | changes the row, and a clock that is ahead delays calls by its error |
| Commit a new deadline for a call that expires without an attempt | chosen |

Attempts are not journaled, so only the leader that created a call knows that it had none. That
leader resubmits the call after the new deadline commits, so the first attempt still follows the
bound from which the deadline counts. The rule also covers calls that waited behind a rate limit or
an open circuit. Attempted and inherited calls keep their deadline.
