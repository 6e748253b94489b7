# The fixed sleeps and repeated requests in tests

A review named seven tests that order events by sleeping. None of these sleeps can fail a test on a slow machine: each precedes an assertion that also holds if the sleep was too short. They can only make a test check less.

| Test | State |
| --- | --- |
| `ThreadedWorkerSchedulerTest` | Both sleeps are gone. It waits until the watchdog has detached or interrupted later runs |
| `TailGapTest` | Kept. The condition is that a read's wait has elapsed on the node, which is itself a time |
| `SourceRestoreTest` | Kept. Only opening the source's producer shows its stored position, and that fences the source |
| `SourceRecoveryTest` | Kept. The source does not show that a request has timed out |
| `StalledClientTest` | Kept. Two sleeps pace a sender, and no interface shows that the node has read a socket's buffer |
| `FunctionRunnerTest`, `BlockedRunMemoryTest` | Kept. They wait for something not to happen |

| Loosened test | State |
| --- | --- |
| J49: `HttpApiTest` repeats a request after a 504 | Unchanged. Waiting for stable leaders in the set-up would not help, because a slow node hands over at any time |
| J51: `LocalCluster.startAndRecover` repeats `recover` after `CONFLICT` | Unchanged |
| J52: `RestoreApplication` sets absolute due times | Unchanged, because timers are still late beside a wrong clock and a replica that is down (K10). The simulation of key lifecycles has the same exemption for expiry |
| J53: the heap allowance grew with the inputs | It now depends only on the number of keys |
