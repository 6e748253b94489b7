# HISTORY-F6: a leader with a round trip above 250 ms sent no call

**Found by** the independent history audit: with a round trip of 300 ms, none of 20 calls was sent in 30 s.

**Cause.** A lease lasted 250 ms from the sending of its heartbeat, so it had expired when the response arrived. The
election timeouts and the quorum check were fixed too.

**Fix.** A follower with a long round trip refuses to vote for longer, and adds that time to the timestamp that it
returns. It first stores `ExtendedLeaseMarker`, so that a restart keeps the promise. A node that loses the marker with its
disk does not vote until it has recovered. The round trip is the least of eight pings, so a pause does not slow a failover.
Election timeouts grow likewise. A leader whose responses are too late even so steps down.

**Rejected.** Stepping down alone does not help if all links are slow. Assuming the longest lease at every start would delay
each restart's first election by 1.2 s.

**Wrong guess.** That the follower's own pings suffice. If only the leader's connections were slow, it stepped down, and
got its groups back 3 s later, because its own extension made it look in sync. `RoundTrip` now gives both sides the larger
measurement, so leases are extended only in cluster format 3.

**Test.** `SlowLinkTest`.

**Cost.** Above a round trip of 100 ms, election timeouts grow by 1.2 times the excess. If every quorum is over 1.1 s
away, no leader keeps a lease, and leaders change every 10 s or more.
