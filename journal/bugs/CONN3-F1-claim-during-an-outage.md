# A claim that failed during an outage let another one succeed

Found by a model tester, in the fix of [CONN2-F1](CONN2-F1-late-share.md). One partition was down. The first claim of member 0 failed, and that of member 1 succeeded.
The subscription was still absent on two partitions, so its members got 135 of the 300 later emits.

**Cause.** The failed creation had claimed member 1's partition, and a caller takes a claimed partition for a complete creation.

**Fix.** A manual or HTTP claim creates the subscription in two rounds. The first stores an unclaimed cursor on every partition. Only then does the second claim them, so a claimed partition proves a complete creation.

The first round is a conditional claim with the sign bit set in its condition, which a node of `103c1311` simply refuses. The unclaimed cursor has a unique epoch from a range that no claim uses.
Epoch 0 would have let a delayed deletion remove a subscription that was created again. No row or message changes its layout.

**Other options.**

| option | verdict |
| --- | --- |
| Only ask all partitions first | The first fix. An outage that began after their answers left the gap |
| Check all partitions in every claim | No consumer could restart while any partition is down |
| Omit the second round | Each member's first claim would need all partitions |

**Tests.** `ConsumerClaimTest.claimThatFailsDuringAnOutageLetsNoOtherClaimSucceed` and `claimThatAnOutageInterruptsLetsNoOtherClaimSucceed`. `consumerThatStopsDuringAnOutageLetsNoOtherClaimSucceed` shows the open case of a Java consumer, as an expected failure.

**Cost and limits.** A subscription's first claim takes two more round trips and one more commit on each partition. If it fails, the partitions that it has reached keep their emits until the subscription is read or deleted.
A leader on `103c1311` only answers in the first round, so the first fix's gap lasts until the upgrade has ended. A Java consumer of the same name claims its share before its creation is complete, so it must stay until it has reached all partitions.
