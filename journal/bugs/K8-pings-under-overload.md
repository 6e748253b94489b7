# K8 and K1: pings and timers under lasting overload (closed)

[Submit times and the input watermark](../input-watermark.md) have since replaced the mechanisms and tests below.

**Found** during development, as the remainders of [K8](K8-slow-resend.md) and [K1](K1-timers-behind-input.md).

**Method.** Three nodes with three partitions and heaps of 2 GiB shared three cores with the client, on a busy host. For 120 s, one
producer offered twice the measured capacity, as far as `submit` let it. It also submitted 585 cancellations, each 2 s before its due time.
Times are from the machine's clock. Each cell has the cancelled timers that fired, and then the latest timer of an idle key without a call, per run.

| handler | `8b480d4` | `ee25cc8`, with the throttle that was undone | `83efebf`, without it |
| --- | --- | --- | --- |
| Trivial | 0; 0.1 s | 0, 0, 0; 0.3, 5.8, 3.4 s | 3; 2.0 s |
| Computes for 20 µs | 130; 4.0 s | 0, 0, 0; 0.6, 0.7, 0.6 s | 66; 6.8 s |
| Computes for 2 ms | not measured | 0, 0, 0; 1.0, 1.0, 1.0 s | 0; 1.0 s |
| Computes for 0.5 ms, events of 4 kB | 270; 2.2 s | not measured | not measured |

The runs of trivial handlers with 5.8, 3.4 and 2.0 s had 17, 13 and 8 unplanned elections, at load averages of 80 to 185 on 32 cores.
The last run with 20 µs had 38 unplanned elections. In it, a timer behind its key's input was 49.6 s late, against 7.2 s at `8b480d4`, and a call's
result waited 80 s. That was not traced. By the code, a new leader finds such keys only by scanning all runnable ones.

Three more pairs with 20 µs ran at the same time, on five cores each. They did not repeat the 49.6 s, and show no improvement either.
In the first pair, both clusters began their elections in the same second, which points to the shared host.

| measure | `8b480d4` | `9d7659a`, and a fourth run beside the third pair |
| --- | --- | --- |
| Cancelled timers that fired | 28, 0, 36 | 36, 2, 11; 1 |
| Latest idle timer, s | 8.9, 0.8, 6.7 | 6.4, 2.5, 7.9; 15.3 |
| Unplanned elections | 17, 2, 18 | 17, 5, 28; 24 |

**Cause.** Of the 403 firings at `8b480d4` and with trivial handlers, 385 came at the deadline of 3 s for an announced ping, or later. The other 18
came earlier, probably because their announcement was late. A producer's buffer is bounded in bytes: its 500,000 inputs took 5 to 22 s to pass. With
events of 4 kB, pings took up to 83 s, probably because the spill had used up its space.

**Fixes.**

| trigger | change | test |
| --- | --- | --- |
| The ping was queued by the deadline | The timer waits on, as for any queued input | `BufferedInputTest.announcedInputThatIsQueued…` |
| Emits or a paused key held an eighth or a quarter of `limits.backlog` | `SpillBudget` measures against what they leave | `BufferedInputTest.…Beside…` |
| A full queue refused a single event | `QueueReserve` takes it if its key's timer is due within 5 s | `BufferedInputTest.fullQueueTakes…`, `hotKeyWith…` |
| One page of announcements per round trip fell behind | 16 pages are in flight. With pings 0.5 s early and the throttle, 90 of 585 firings became 1 of 285 | `InputAnnouncerTest` |
| Handlers of 2 ms counted as fast at times, because cold code recorded their results | 150 µs always count as slow | `RunCostMeterTest` |

**Failed attempt.** Delaying `submit` met the target for cancelled timers, but only by [moving the wait into the caller](THROTTLE-F2-pings-held-in-the-caller.md).

**Still open.** A ping that is unsent 3 s after its due time. Two options are left, and neither was run:

- Wait for as long as the producer makes progress. No cancelled timer would fire, but a key whose buffered input cancels nothing would miss the 5 s.
- Send a key's inputs ahead of the buffer. That keeps both promises, but deduplication, resume positions and fencing all rely on one position per producer.

**Cost.** A timer whose key has a queued input can be later than before. The reserve adds a quarter to `limits.queued-input`, and its lookups take up to a
tenth of an overloaded partition's time. A spill can take 1/64 of `limits.backlog` even when that is nearly full.

**Later runs.** Two runs of `d134bca8`'s code had eight cores each, on a quieter host. With handlers of 20 µs and 0.5 ms, no cancelled timer fired, and the
latest idle timers were 4.6 and 0.7 s late. The first still had 14 unplanned elections, whose cause was not traced, and a timer behind its key's input was 6.4 s late.
