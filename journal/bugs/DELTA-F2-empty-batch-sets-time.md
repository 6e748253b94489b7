# DELTA-F2: an empty batch set the time of a survivor with a fast clock

- **Found by** the independent audit of recent changes. After `force-recover`, a survivor ran alone for 8 s with a clock that was 3 hours ahead. Nobody submitted anything, but 19 of 40 later timers of 1 s had not fired after 15 s.
- **Cause:** the fix of [RECOVER-F8](RECOVER-F8-survivor-alone.md) takes the survivor's clock as soon as input arrives, and counted every `Produce` as input. The sender of messages probes a recovered partition with an empty one.
- **Fix:** a batch without inputs does not count.
- **Test:** `StaleCopyTest.emptyBatchDoesNotSetThePartitionsTimeFromAFastSurvivor`, which fails without the fix.
- **Cost and limits:** until the time is confirmed, an empty batch renews an anonymous producer only to the log's time. A refused input or an opening still counts, as part of RECOVER-F8.
