# REPLIES-F2: no leader was elected with a slow voter

**Found by** the independent audit of retained replies. One of three nodes had fsyncs of 700 ms. When another stopped, partitions
stayed without a leader. Since K4's fix a write takes three fsyncs, and 200 ms caused outages that the previous release did not have.

**Cause.** A candidate expects a voter's write to take as long as its own. It timed out and started a pre-vote, which the slow voter
granted at once, because that needs no write. Each vote was therefore outdated before it was durable.

**Fix.** A voter grants no pre-vote while it writes its vote for another replica. A candidate still counts the votes of its term during its
next pre-vote.

**Rejected.** Doubling the timeout after each failed election, which would also delay the election after a split vote or a cut link.

**Tests.** `ElectionTest.failsOverWithASlowVoterAmongThree` and `AmongFive`, and `DegradedDiskTest.failoverWithASlowVoterCompletes`.
The last one still failed with the fix, while real nodes passed: the simulator ran a write's three fsyncs at one virtual time, so the
disk counted as stalled. It now reports each fsync, with the same latency and limits, and fails without the fix.

**Cost.** If a candidate dies, the next election waits for the writes of the votes for it. An fsync of over 1 s is
still a [stall](VERIFY-F1-slow-fsync.md), and a leader whose quorum needs a stalled disk steps down.
