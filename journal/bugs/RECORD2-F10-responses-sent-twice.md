# RECORD2-F10: a shutdown on slow links outlasts its supervisor (partly open)

**Found by** a model tester. A leader gets SIGTERM with 40 at-most-once calls in flight. Their responses have 200 KB, its links carry 60 KB/s, and the script kills it after 20 s. After [SIGTERM-F1](SIGTERM-F1-slow-first-commit.md) the results committed before the exit, but that took over 200 s, so the kill still made answered calls unknown.

**Cause.** Each response crossed each link twice: as the result in its key's inbox or open invocation, and in the record of the run that took it. That run started at once, so the records of early results were ahead of later results. The shipped supervisors also killed a node after 30 s.

**Fix.** While a handover has over one entry of uncommitted results, `DeferredResultRuns` holds their keys. After the last attempt they stay held, and the successor runs them. The chart and the systemd unit wait 10 minutes, since a node that makes no progress exits by itself.

| one run each, on a busy machine | exit without a kill | unknown calls |
| --- | --- | --- |
| before | 207 s | 0 |
| after | 148 s | 0 |
| 8 MB at 60 KB/s | 133 s | |
| after, killed at 20 s | | 22 of 40 |

**Why the kill at 20 s has no fix.** The responses hold 6 MB of random bytes, and the killed node is not restarted. Its two links carry 2.4 MB in 20 s. An ideal code that gave each follower one half would need 50 s. The other options were reasoned, and not built:

| option | why not |
| --- | --- |
| Limit the uncommitted responses | All 40 calls are in flight before the links slow down, and before any size is known. Only one call at a time would be safe for responses of 1 MiB |
| Run the handlers, and commit their records without the responses | A record must hold its call results, for replay. A handler may also store its response |
| Commit the status first, and the body later | The handler reads the body, so it would fail instead of seeing `unknown` |
| Send over more connections, or those that the peers opened | It passes only because the script's proxy limits each connection in one direction. A real link is shared |

`unknown` is then a true answer: no surviving node has the response.

**Cost.** Nothing outside a handover. A hung process delays its restart by 10 minutes instead of 30 s. Records that were proposed before the signal still precede the results.

**Tests.** `ShutdownDeadlineTest.shutdownSendsEachResponseOnce`. `answeredCallsSurviveAKillBeforeTheirResponsesHaveCrossedTheLink` is expected to fail.

**A limit on the calls in flight** was then measured in the simulator (`experiments/call-admission`). The service answers after 500 ms. After 512 small responses, it gives 40 of 200 KB, the links fall to 60 KB/s, and the kill follows the signal after 20 s.

| at-most-once calls in flight per node | 1 | 2 | 4 | 8 | 16 | 40 | 256 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| calls per second before, rounded down | 1 | 3 | 7 | 15 | 31 | 78 | 499 |
| unknown calls | 1 | 0 | 0 | 2 | 10 | 34 | 34 |

The one unknown call at a limit of 1 was not traced. A limit that helps costs 98% of the rate, and it would have to hold all the time: until the calls have left, this run equals one whose responses stay small and whose links stay fast.
A limit that adapts to observed sizes and bandwidth therefore admits the same calls in both. `ResponseBudget` already applies the sizes. An application that needs the bound can set it with `maxConcurrency`.
The same argument covers [AUDIT-F5](AUDIT-F5-shutdown-during-responses.md): for any bound on the exit there is a link that cannot carry one admitted response in that time.
