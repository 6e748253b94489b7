# HISTORY-F4: one large entry caused endless elections on slow links

**Found by** the independent history audit: on links of 50 Mbit/s, an entry of 3.9 MB did not commit in 30 s.

**Cause.** The heartbeats, responses and pings of all groups queue behind a transfer. The election timer, the quorum
check, the link's timeout and the snapshot's timeout all counted only their own complete messages.

**Fix.** While bytes arrive but pings do not, `InboundLink` counts that as contact for the groups that were sending, and
repeats its last pong and responses, so the sender sees the progress too. Their timestamps are old, so no lease is
renewed, and the previous release understands them. A group without a message among five pings gets no such contact:
its leader has stepped down. A snapshot's receiver answers a partial chunk with an empty credit.

**Rejected.** Counting only partial frames misses a queue of many short ones. Waiting without a limit would keep a leader
whose links alone are degraded, and a fixed limit would bring the bug back at a lower bandwidth. `QueueingLimit` therefore
starts at 10 s, and doubles if another leader exceeds it too.

**Tests.** `SlowLinkTest`, and `SnapshotTest.snapshotFinishesIfOneChunkTakesLongerThanTheSilenceTimeout`.
`FakeConnection` now reports partial frames, as the real connection does.

**Cost.** A leader whose links are nearly, but not completely, stalled is replaced after 11 s instead of 0.5 s.
