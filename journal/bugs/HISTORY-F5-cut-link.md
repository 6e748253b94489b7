# HISTORY-F5: one cut link stopped messages and rate-limited calls

Found by the independent history audit. Of three nodes, two could not reach each other. All partitions
served, but no message or permit passed between their leaders.

**Cause.** Messages between nodes needed a direct link.

**Fix.** After 0.5 s without a connection, a node sends them through its connected peers in turn (`Relayed`).
Each takes one path only, because a repeated grant would exceed a rate limit. Reports to the controller take
that path too.

**Other attempts.** A handover was rejected, because leaders would oscillate. The first test cut the link
before the new cluster had reached format 3, which it then cannot; it now waits for that.

**Test.** `ClusterOperationsTest.messageArrivesAlthoughTheLinkBetweenTwoLeadersIsCut` and
`rateLimitedCallsAreSentAlthoughTheLinkBetweenTwoLeadersIsCut`.

**Cost and limits.** It needs format 3, and one peer that reaches both. Messages for a node that is down
travel one hop before they are dropped.
