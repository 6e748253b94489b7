# Sixty nodes after the work on packets and rounds

## Question

Does `fleet` with 4 million keys at 150,000 events/s on 60 two-core nodes with TLS now stay under 50% busy, with a commit p99 of 100 ms in the
median 10 s window? What takes the remaining time? [The earlier run](million-events.md#sixty-nodes) was 67% busy, with a p99 of 0.2 to 8 s.

One machine cannot answer that. Its loopback interface makes a packet far cheaper than a network does, and 32 cores hold neither 60 nodes nor
the tail of 20 copysets. The released `103c1311` runs on the same machines, because the hosts differ between clusters.

Decided before the first run: each run has two consecutive phases at the full rate, each of 15 s and then 150 s. The first is the JIT compiler's
warm-up, and the second counts. *Busy* is computing and sending, as before, without the time that the hosts withhold.
