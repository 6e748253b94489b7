# Three call queues

## Problem

Each fix for [failing calls](failing-calls.md) had added a priority, until there were six, with three limits and a reserve that exempted
each other's slots. Healthy calls in the middle of a burst of hanging ones still waited 35 s at a timeout of 2 s
([THROTTLE-F1](bugs/THROTTLE-F1-deferred-calls.md)): the first timeouts lowered the limit to single probes, and each probe took a timeout.

## Design

The queues are divided by what an attempt is likely to cost: live calls, the backlog with the calls that fail fast, and calls that time out.

| option | verdict |
| --- | --- |
| First attempts, overdue calls and retries | Not built. A call that has failed once would wait behind all calls that fail for good, and a fast retry behind those that hang |
| Two queues in order of their attempts | Chosen. It replaces two priorities by a comparator. The rank ends at 8 attempts, so that new failing calls do not starve old ones |
| Timeouts never lower the limit | Not built. A service that hangs would get every call once, and each call of an at-most-once service would become unknown |
| Timeouts lower it after four rounds without an answer | Chosen. It closes THROTTLE-F1. The cost: a service that hangs gets five times `maxConcurrency` attempts before the probes, instead of about twice |

## Wrong guesses

The figures are the longest latency of a healthy call in `severalRoundsOfFirstAttemptsDelayHealthyCallsByOneTimeoutAtMost`, whose limit is 11 s.

- **Newest first makes the deferral of a burst needless.** The oldest healthy call behind the burst is then served last: 11.6 s. `LiveCalls` therefore
  still sets the burst aside, but within the live priority and its limit. Without a slot of its own, a healthy call at the burst's end took 11.5 s.
- **The slots that timeouts free can be refilled at once.** With 3,000 hanging calls, all 768 restricted slots were taken within 20 ms, and the healthy calls
  that came from the disk next waited for another timeout: 20.2 s. The probes had hidden that. Those slots now fill over a tenth of the timeout.

## Two tests that had each failed once

Both are deterministic, but any change of timing gives them another history. We ran them with other seeds.

| test | seeds that failed | cause | fix |
| --- | --- | --- | --- |
| `ResourceLimitTest.backlogOfOneKeyDoesNotBlockAnother`, with calls | 6 of 60; afterwards 0 of 100 | Each rewrite of a call's row dropped its samples and drew new ones. The key's estimate then fluctuated, and each low value admitted more input | A rewritten row keeps its samples |
| `FailingCallsTest.callsThatWaitForARefusalBlockNoOthersAndEnd` | 1 of about 10 | Failed calls left the window only once it was full, and that takes up to a second. With three slots left, healthy calls waited on disk for each other | They leave it once it is half full |
