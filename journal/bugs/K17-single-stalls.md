# K17: single stalls of 6.3 s and 70 s (unexplained)

**Found by** fault runs. Neither has a log or a history left, and neither has recurred in a recorded run. No test shows them.

## 6.3 s in `bin/chaos poison --seed 3`

The [run](../poison-scenario.md) had a load average of up to 149 on 32 cores, and no violation. The stall lay outside its faults. It was not repeated,
because a seed fixes the faults, but not the machine's other work. These causes of such stalls have been shown since, and the record cannot tell them apart:

- The recorder's JVM also runs the peer proxies. Its allocation stalls reached 3 s, and [cost all leaderships at once](../chaos-testing.md).
- A new leader [replayed its log](RACES-F2-replay-after-quorum-loss.md) before it served, or [waited for a checkpoint](RACES-F4-stalled-checkpoint.md).
- Starved cores suffice. A fleet benchmark without faults, whose virtual CPUs waited 288 s for their host, had a commit p99 of 23 s, against
  43 and 56 ms in two runs of the same commit.

## 70 s after the reuse of a node id

Two processes had one id, and replaced each other's connections and addresses. In 24 simulated runs of that, the longest wait was 138 ms.
The [fix](../node-id-reuse.md) stops the replaced process. Its test also found that founders never reached a founder's replacement, and gave clients the old
address. That can make input wait without a bound, so it is the likeliest cause, but nothing ties it to that run.

## The next stall will leave a record

`StallLogger` runs on its own thread, and logs after 5 s:

| stall | logged |
| --- | --- |
| The process does not run | Its length, once it has ended |
| The event loop does not respond | The stacks of that thread and of all running or blocked ones |
| A replica has work and applies no entry (`StallDetector`) | Whether it waits for an election, a quorum, a checkpoint, its worker or a disk, and the same stacks |

In the first runs with [starved nodes](../starved-nodes.md), it reported a `SIGSTOP` of 41 s, and partitions that waited for an election or a quorum.
It does not see a stall that is only a client's, as the reuse of a node id may have been.

**Tests.** `StallLoggerTest`, `StateReadStallTest.stallIsReportedWithItsCauseAfterFiveSeconds`.
