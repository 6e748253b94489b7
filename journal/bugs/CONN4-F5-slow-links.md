# CONN4-F5 and two leads: timeouts ended transfers that advanced

A model tester found the first, and left scripts for the other two. Each timeout measured a whole transfer, or a wait behind other data, instead of the time without progress.

| client | how it showed | cause | fix |
| --- | --- | --- | --- |
| TypeScript | A batch of 24 MB at 550 kB/s was aborted every 30 s | One timer for the whole attempt | The timer restarts with each 64 KiB written, and each chunk read |
| Python | The same, but only without TLS; found by the new test | A socket's timeout covers a whole `sendall` | It writes 64 KiB at a time |
| Java consumers | Two instances at 250 kB/s got 22,051 deliveries for 12,000 emits, in 105 s instead of 50, with 33 fenced readers | A heartbeat's answer queued behind megabytes of emits, and the next heartbeat waited for it, so the session expired | While an answer is outstanding, the instance renews its session four times per `sessionTimeout`, and ignores those answers |
| `dockslip submit` | With events of 100 KB at 500 kB/s, every run failed after about 50 events | A partition's batch queued behind those of eleven others, and only its own progress restarted its timeout | Another partition's acceptance counts too, if that batch was sent before this input was overdue |

Smaller fetches would only have moved the rate at which consumers fail, and a second connection for heartbeats costs one more per node and client.
Counting every acceptance of another partition would never end the wait for a dead partition while input continues.

**Cost.** An HTTP transfer that advances can outlast the client's timeout. With `withTimeoutRestartOnProgress`, a partition that is connected but silent can take about twice the timeout to fail while others advance.

**Tests.** "An upload that advances outlasts the timeout" in both packages, and `SlowClientLinkTest`, whose consumers got 720 deliveries for 300 emits before the fix.
`OutputConsumerTest.claimsAgainAfterFencingOnlyIfStillAssigned` implied that only one heartbeat is outstanding. It now expects that one and exactly four renewals.
