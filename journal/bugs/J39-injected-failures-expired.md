# J39: the `operator` scenario's injected failures expired before their events ran

**Found by.** A run of CI on two cores, and a model tester with slow fsyncs.

**Symptom.** The short `operator` scenario failed because no `skip`, `redrive` or `discard` succeeded. Hundreds of pauses, retries and
resolutions succeeded in the same runs.

**Cause.** The test was wrong. An event failed only until a time at most 0.8 s after its creation. Once inputs waited longer than that, no handler
threw, so there was no failed invocation to skip and no dead letter. The product starved no command, and a longer wait would not have helped.

**Fix.** An event fails in its first one to four runs on a node, however late they start. The limits, the timeouts and the checkers are unchanged.

**Test.** `ScenarioTest`. Each cell has the successful skips, redrives and discards of one short run without the throttle, on three shared cores:

| added to each fsync | before | after |
| --- | --- | --- |
| 10 ms | 0, 0, 0 | 92, 193, 28 |
| 10 ms, and bursts of 200 ms | 2, 2, 0 | 110, 203, 52 |
| 30 ms | 0, 0, 0 | 83, 210, 39 |

**Cost.** None in the product.
