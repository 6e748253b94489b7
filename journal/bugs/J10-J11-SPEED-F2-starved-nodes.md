# J10, J11 and SPEED-F2: starved nodes kept their partitions, or took them all back

**Found by** benchmarks on [twelve](../million-events.md#twelve-nodes) and [sixty](../sixty-nodes.md#why-the-slowest-were-slowest) machines, which a model ran.

| id | symptom | cause |
| --- | --- | --- |
| J10 | A starved node beside a dead one had a p99 of 200 s, while the third idled | It needed a majority of its peers to be faster |
| J11 | Two starved nodes kept a backlog for minutes | The same, and no move applied to a copyset with a node that leads nothing |
| SPEED-F2 | In a lull of its host, a node took four partitions back within a second, and a timer was 2 s late | The ramp counted from when the follower was in sync, which it had been all along |

**Fix.** [Starved nodes](../starved-nodes.md) has the design and the figures. In J10's case on one machine, the longest input fell from 47.6 to 3.7 s.

**Cost.** Partitions return over 6 s, also after a replay. A move beside a silent node can leave two replicas in one zone until that zone answers again.
Sampling the CPU limit takes 0.25% of a core.

**Open.** Three starved nodes of one copyset keep their backlog for at least a minute, which `StarvedCopysetTest` shows as an expected failure.

**Tests.** In `SlowNodeTest`: `starvedNodeShedsToItsIdlePeerWhileTheThirdNodeIsDown`, `slowNodeHandsOverWhileTheThirdNodeIsDown`, `twoStarvedNodesShedToTheThird`,
`twoThrottledNodesHandOverToTheThird` and `partitionsReturnOneAtATimeWhileTheNodeKeepsUp`. Also `SlowLinkTest.leaderThatExceededTheQueueingLimitGetsItsPartitionsBackOneAtATime`, `StarvedCopysetTest` and `IdleCpuSamplerTest`.
