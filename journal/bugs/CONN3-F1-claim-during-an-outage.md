# A claim that failed during an outage let another one succeed

Found by a model tester, in the fix of [CONN2-F1](CONN2-F1-late-share.md). One partition was down. The first claim of member 0 failed, and that of member 1 succeeded.
The subscription was still absent on two partitions, so its members got 135 of the 300 later emits.

**Cause.** The failed creation had claimed member 1's partition, and a caller takes a claimed partition for a complete creation.

**Fix.** A manual or HTTP claim first asks all partitions, and starts the creation only if all have answered. During an outage, it creates nothing.
Checking all partitions in every claim would close the gap entirely, but no consumer could then restart while any partition is down.

**Test.** `ConsumerClaimTest.claimThatFailsDuringAnOutageLetsNoOtherClaimSucceed`.

**Cost and limits.** One more round trip to each partition in a subscription's first claim. An outage that begins between that round trip and the creation still leaves the gap,
until the failed claim is repeated: `claimThatAnOutageInterruptsLetsNoOtherClaimSucceed` is expected to fail. Closing it needs a request that creates a cursor without claiming it.
