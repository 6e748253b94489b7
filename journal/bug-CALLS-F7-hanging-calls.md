# CALLS-F7, K16: calls that timed out delayed the others

Found by the independent calls tester, and in [failing calls](failing-calls.md). A fourth attempt waited for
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
(`severalRoundsOfFirstAttemptsDelayHealthyCallsByOneTimeoutAtMost`). With only 8 slots, the longest wait was 12.9 s at a
timeout of 10 s, since the retries leave few of them. The wait of one timeout cannot be removed: a first attempt that
will hang looks like any other, `maxConcurrency` is promised to the service, and ending attempts early would break `timeout`.

**Cost.** Retries after timeouts get half of the slots, and an outage has one
slow probe beside the new calls' one.
