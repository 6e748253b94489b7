# VERIFY-F1: a slow disk counted as stalled after the log was sealed on every commit

**Found by** the independent audit of the fix for [K4](K4-damaged-last-write.md), which caused it. With fsyncs of
500 ms on all nodes, events timed out.

**Cause.** `DiskMonitor` reported a stall after one second without a durable write. A write now takes three fsyncs, so
the limit had become a third of a second per fsync. Leaders send a stalled node no entries.

**Fix.** Each completed fsync is progress, so the limit is one second per fsync again.

**Rejected.** A limit of three seconds, which would triple the outage when a leader's disk really hangs.

**Test.** `DiskMonitorTest.acceptsFsyncsBelowOneSecondEach` fails without the fix.

**Cost.** One atomic increment per fsync.
