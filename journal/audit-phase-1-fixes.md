# An independent attempt on the fixes of Kafka, clocks and store repair

A model that wrote no product code ran these on real processes at `a6348858`, on four cores of a busy machine. Its harness shares no code with
`verification`, except the library that offsets a node's clock.

| fix | input | result |
| --- | --- | --- |
| K10 | Four nodes, one down. One clock at +5 min, -5 min, +10 years or -30 years; a jump after the timers were set; a jump of up to two hours every 0.37 s; a start of all nodes with one clock 10 years ahead | 216 timers: none early, and at most 1.1 s late. An idempotency key and a timer of one day survived |
| EDGE-F5 | Six faults of one broker and the sink: both killed, the broker killed while the sink was paused, the broker paused, with a transaction timeout of 3 s | Each of 55,720 emits once, in order. No transaction lost its markers, so that path did not run |
| EDGE-F4 | A restore to just after the last record, where the source had passed an aborted transaction | A running source stopped at once. A restarted one first applied 29 later records: **SOURCE-F2** |
| EDGE-F4 | A restore after which the last record has the same timestamp, key and value; a `start = latest` source that had read nothing | Undetected. The second is a documented limit, and the first follows from comparing one record |
| A lagging source | A restart of the connector by SIGTERM | 21 of 200 firings were complete, while records from up to 9 s before were unread: **SOURCE-F1** |
| The same | SIGSTOP of the connector for 6 s | 3 of 400 firings were complete with unread records, since its client answers before the next fetch: **SOURCE-F3** |
| The same | An idle source; 100 MB published at once | All 220 firings were complete, and no record ran behind a watermark |
| DELTA-F1, REDRIVE-F3 | A sole copy with `CURRENT` empty or deleted, or damage in different parts of the manifest and the mirror; two file-by-file copies under load | All of 24,000 events; the copies had all that were acknowledged before they began |
| The same | An older store with a newer log, or both manifest and mirror cut | The node refuses to start |
| The same | A newer store with an older log | `recover` continued from the store, with 23,916 of 24,000 events; only the discarded log had the rest |
| The same | A copy after SIGKILL, with its manifest cut, emptied, zeroed or deleted | One partition was lost: **MIRROR-F3**. The mirror is polled every 20 ms, and the last checkpoint had already deleted the segment that the mirror named |
| A busy key's firings | At `17425b10`: 120 events/s from two Java producers and HTTP, with a timer of 200 ms, during the nodes' first 30 s | 63 of 86 firings were complete, and no input ran behind a watermark |

[SOURCE-F1 and SOURCE-F2](bugs/SOURCE-F1-F2.md) have since been fixed. SINK-F2 is about `replay` of format 1, and was not tried.

**Two wrong experiments.** The first cases of lag ran within a minute of the kill of other connectors, so every firing was incomplete.
The second took the time before `send` for a record's arrival in Kafka, and reported 91 records behind a watermark. The end of the flush bounds it.
