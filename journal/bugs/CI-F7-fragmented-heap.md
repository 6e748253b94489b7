# CI-F7: a handler that filled the heap stopped its node, without a log line

**Found** during development. In one short `poison` scenario on two busy cores, a node exited with status 70 while it probably ran the
handler that retains arrays of 64 KiB. It left no evidence, so we infer that the defect below was the cause.

**Cause.** When the guard's thread gets too little CPU time, only `HeapReserve` stops such a handler. A freed reserve counted as exhaustion only
if the used bytes were within four reserves of the heap's size. After a full collection, they omit the end of each G1 region that no further array fits in.

| heap | array | used bytes when the heap is full | threshold | exhaustion seen |
| --- | --- | --- | --- | --- |
| 512 MiB | 16 KiB | 496 MiB | 480 MiB | yes |
| 512 MiB | 64 KiB | 480 MiB | 480 MiB | only in the last region |
| 512 MiB | 350 KiB | 354 MiB | 480 MiB | no |
| 2 GiB | 350 KiB | 1,402 MiB | 1,984 MiB | no |

The handler thus used up the freed memory, and the guard could take it back for a new reserve. The JVM then throws its error to whichever thread
allocates next, and a thread of the node halts the process. Logging that error needs heap too.

**Fix.** If a fatal error cannot be logged for lack of memory, the node writes a preallocated line of plain text.

**Attempt, undone.** A freed reserve also counts while the used bytes have stayed above five eighths of the heap since. In that range only a thread that has
  allocated a sixteenth of the heap is stopped, and the guard waits 5 s before it restores the reserve.

**Rejected by reasoning.** Only lowering the threshold: a node with that much live data would never restore its reserve, and would keep stopping correct handlers.

**Test.** `HeapReserveTest`. Its arrays of 350 KiB failed before the second fix.

On three nodes with two busy cores and the guard's thread at idle priority, we sent arrays of 350 KiB. Without the attempt, the handler used up the freed
memory, and none of three runs paused the key for its memory: two had not paused it after 45 s, and one counted three lost leaders.
With it, four of four paused it within 17 s. The exit itself did not recur in 12 runs without it, six of them with arrays of 64 KiB.

**Why it was undone.** An oversized array frees the reserve too. An independent audit kept 332 of 512 MiB live, and sent one input that requested 1,000 MiB. With the attempt, 57 correct
keys paused, 54 of them with an unknown call outcome (SPILL-F1). Without it, only the faulty key did. That is worse than the exit of one node, whose partitions fail over.

**Second fix.** The used bytes cannot tell a fragmented heap from one with much live data, but the free regions can. G1 reports no count of them. However, it gives the young generation
less than its minimum size only if no further region is free, and that size is reported (`FreeRegions`). `HeapReserveTest.oversizedArrayBesideMuchLiveDataIsNoExhaustion` covers the case that undid the first attempt.

**Limit.** From heaps of about 7 GiB on, the reserve itself exceeds that minimum, so the signal comes later or not at all. If the node then exits, [crash evidence](../crash-evidence.md) pauses the key.
