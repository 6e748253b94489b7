# CALLS-F7, K16: calls that timed out delayed the others

Found by the independent calls audit, and in [failing calls](../failing-calls.md). A fourth attempt waited for
over 60 s behind 100 hanging calls, and 1,200 such calls delayed healthy ones by 21 s.

**Cause.** Retries that hold a slot for a whole timeout shared queues and limits with quick ones. The first
probe after their timeouts was the oldest call, which hung too.

**Fix.** A call whose attempt has failed slowly moves to `TIMED_OUT`, or after three attempts to `HANGING`.
These never get all slots, and do not count against the lowered limits of other calls. The first probe is the
newest call. An adaptive limit for `TIMED_OUT` was rejected: it would fall to one, and a single lost response
would wait for hours.

**Test.** `FailingCallsTest.fourthAttemptDoesNotWaitForCallsThatTimeOut` and
`callsThatTimeOutDelayHealthyOnesByOneTimeoutAtMost`. The first version of the former had no answer in between,
so 400 hanging calls were rightly taken for an outage.

**First attempts.** Each `maxConcurrency` of them still delayed later calls by one timeout. After many timeouts,
`LiveCallOrder` now starts the newest calls first, and keeps an eighth of the slots for the oldest
(`severalRoundsOfFirstAttemptsDelayHealthyCallsByOneTimeoutAtMost`).

**Loosened test.** That test's case with 8 slots missed its limit, with 12.9 s against 11 s, and was changed to 32 slots. An
independent check found the test right. Retries and the rest of the burst took every slot again, so healthy calls waited for
each further timeout too. A steady stream that needs only half or three quarters of the slots delayed them by up to 56 s.
The case is restored, and passes with two changes:

- `SlotReserve` keeps a quarter of the slots from retries after timeouts, and from calls that have queued up.
- Calls that arrived with one that has timed out move to `DEFERRED`, so those behind them start in order.

At first, the calls that had queued up still took the only slot of a lowered limit. They now count against it only for their
own kind. The tests are `burstThatTimesOutDelaysNoCallAfterItsFirstTimeout` and `steadyTimeoutsWithinMaxConcurrencyDelayNoOtherCalls`.

**Still open.** First attempts that time out can hold every slot (`steadyTimeoutsBeyondMaxConcurrencyDelayNoOtherCalls`, an expected
failure). No order avoids that: a first attempt that will hang looks like any other, `maxConcurrency` is promised to the service, and
ending attempts early would break `timeout`.

**Cost.** Retries after timeouts get half of the slots, and an outage by timeouts has up to four slow probes beside the
new calls' one. While many attempts time out, a backlog drains with three quarters of the slots.

**Why K16 has no fix.** If *n* first attempts hang per `timeout`, and they look like the others, then starting every call promptly keeps *n* attempts in flight. With *n* above `maxConcurrency`, either
that limit or a healthy call's latency gives way. Slots per call name would help only where the name tells the two apart, and would idle slots for every service with one busy name.
