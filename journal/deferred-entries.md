# Deferred entries and shared work of small batches

## Problem

On [`fleet`](fleet.md), 200 producers on 12 partitions send batches of about one event, and even at saturation an entry held only 34 records.
One partition falls behind and holds the generator's window, so the others run as at a fixed rate. An entry costs each replica about six
ordered writes: the header, the stream's row, and the insertion and deletion of an emit block and of a producer update. It also costs a Raft entry, a
log record, a start of LZ4 and several wake-ups. Yet `ProposalBatcher` holds all of a node's entries for up to 10 ms, so sealing them early gains nothing.

These are the leader's stages in a profile of `7d377795`, on three 8-core machines at 400,000 events/s, with TLS. Shares are of all the nodes' CPU time.

| stage | share | what it was |
| --- | --- | --- |
| Handler, state and emit codecs, cold reads | 13.0% | |
| Event loop | 13.8% | 2.0 points decode and post batches |
| Admission | 10.7% | 6.5 points are per batch. Prefetching covered one batch, and so one row |
| Record and delta | 7.8% | |
| Event JSON | 4.7% | |
| LZ4 | 4.1% | |
| Producers' rows, and scans for settled outcomes | 3.0% | Each call wrote its producer's row and a row of checksums three times, on three replicas |
| Calls' HTTP | 2.6% | |
| Reading due timers | 1.4% | A scan per round |

## Changes

| change | rule |
| --- | --- |
| Deferred entries | A round leaves its entry open while an earlier one is uncommitted and the node's next release is over 2 ms away. A commit, a timer, an expedited intent, a journal read, a split, or a quarter of a full entry ends that. No checkpoint starts meanwhile |
| Shared rounds | The batches of one pass of the event loop are one task of the worker. While the next release is over 4 ms away, so are those of 3 ms |
| Timers | The horizon stands still during a deferral, so its timers share one scan and one lookup |
| Outcomes | An outcome no longer writes its producer's row. A new leader assumes that any position of an update may have one. Only a final outcome causes a scan |
| Admission | A batch's end, the next one's start and its first input are one step. Prefetching spans batches. A sender remembers its producer's row. An entry's acknowledgements are one commit action |
| Compression | The event loop compresses only the large entries of a hot key. It would otherwise get most entries of a saturated node |
| Copies | Strings are checked and copied in one pass. The codecs share a buffer per thread. A peer's frame buffer is kept up to 2 MiB, instead of growing again for each frame |

## Options

| option | verdict |
| --- | --- |
| Hold an entry until the previous one commits | Rejected earlier, because it ends pipelining where commits are slow. The release time bounds the wait instead |
| Pace only the input | Not built. Call results, timers and consumers' acknowledgements would still seal about two thirds of the entries (estimate) |
| One request per client and partition | Not built. With one task, one step per event and one commit action, a frame of its own is what remains of a batch's transport |
| `AllocatePrefetchInstr` 1 and 3, and no allocation prefetch | 5,966, 6,068 and 5,934 ns against 6,002 on `experiments/leader-path`: no gain |
| The parallel collector, there | 5,784 ns. G1's barriers cost less than we guessed |

## Results

`d03f2eb8` against all of these changes, three alternating runs on 2 million keys. **The saturated run and the one at 150,000/s ran side by side, and their
shared disk became the limit**, so only the CPU time counts: the commit p50 at 150,000/s was 17 to 121 ms on both sides. The earlier build also met
a more contended host, and had a firing per 18 to 20 events instead of 19 to 23.

| | before | after |
| --- | --- | --- |
| Saturated: thousand events/s | 245, 271, 263 | 299, 309, 248 |
| Saturated: µs per event | 29.4, 27.0, 28.2 | 23.4, 24.3, 25.6 |
| 150,000/s: µs per event | 40.1, 40.7, 41.8 | 36.9, 40.3, 35.4 |
| One key, for 5 s: thousand events/s | 230, 209, 224 | 179, 202, 237 |

**The changes were not measured one by one on a cluster.** On `experiments/leader-path`, which has no deferral and no calls, admission and copies together took
an event from 6,226 to 6,010 ns, and from 5,454 to 5,012 allocated bytes. In `CostBudgetTest`, deferral and shared rounds save 9% of the log bytes of
`message`, and its latency stays within 2%.

One run on a busy machine under the profiler, with 1 million keys, 150,000 events/s and `--hub-call-interval 400`, had a hub p99 of 185 ms, at a commit p50 of 21 ms.

## What remains

The leader is still far above its floor of about 2 µs. These are µs per event of a saturated profile with 1 million keys, which had 22.6 in all.

| stage | µs | a possible next step |
| --- | --- | --- |
| Handler, with state and emit codecs | 2.5 | Pass the schema and the fields separately, instead of joining and splitting them |
| Admission and its queue | 2.8 | A batch misses the CPU cache for its sender, its producer and its checksums. Prefetch them like the rows |
| Event loop | 2.5 | Half is the kernel. Clients could write less often |
| Record and delta | 2.0 | Reuse the buffer of an emit block |
| Event JSON | 1.1 | Jackson's tokenizer |
| LZ4 | 1.1 | Acceleration 2 saves a sixth, for 2% more log bytes |
| Calls' HTTP | 0.8 | A call also writes its open invocation twice, and about ten other ordered rows |

**A wrong guess.** We expected a tenth from the copies on `experiments/leader-path`, and got less than 4% together with admission. Its time is cache misses and
Jackson. Its fixture also creates a session per request, so it overstates the look-up of a sender.

**Seed 11 of the simulator** then reported a handler timeout without a cause. The run had taken 73 ms, with a timeout of 50, and was abandoned while its result waited
in a long mailbox. The simulator forgot a run once it had returned. It now keeps the run's duration until the partition is idle.
