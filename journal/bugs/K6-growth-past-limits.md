# K6: timers and messages grow past every limit

**Found** during development, and documented: handlers that produce from timers or messages filled the disk or
the heap.

**Cause.** The limits refused only external input.

**Fix.** Each resource has a second threshold: a quarter of `limits.min-free-disk`, at most 256 MiB, and twice
`limits.row-index`. There, a leader starts no handler and no call, and refuses messages, which their senders keep.
Reads, acknowledgements and commands continue. Followers report the thresholds from format 3 on. `limits.backlog`
still refuses no message, because that could deadlock; its excess is on disk, and ends at the disk threshold.

**Not changed.** A minority of followers still fills its disks and stops, like any failed node, so that it cannot make
its partitions unavailable.

**Test.** `ResourceLimitTest.timersAndMessagesStopAtTheReserveAndResumeWithoutLoss` and `ResourceLimitsTest`.

**Cost.** Timers are late and calls can expire until an operator adds space or memory, where the node would have
stopped. Two new values of `Shortage` are sent.
