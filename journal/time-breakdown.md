# Where the time of the main job goes

[A million events per second](million-events.md) has the same table for separate machines.

## Three nodes on 8 cores

One verified run of saturated [`fleet`](fleet.md) with 4 million keys, on `2113917b`, on an otherwise idle 32-vCPU AMD EPYC (family 26).
The profiler and the sampling were on, and there was a firing per 26 events instead of 30. Without them, `a768dba9` took 18.4 to 20.2 µs per event.

```sh
experiments/time-breakdown/record.py "$PWD/target/breakdown" /path/to/libasyncProfiler.so 27100 0-7 8-15
experiments/time-breakdown/summarize.py target/breakdown
```

| | preload | saturation |
| --- | --- | --- |
| Work | 4 million bookings | 70 s with 50,000 events in flight, of which 50 s count |
| Result | 63 s | 352,363 events/s, at 21.8 µs of CPU time |
| The hardware's limit | About 29 s (estimate): 20 GB of files, at the 700 MB/s that such a disk has reached | 1,350,000 events/s, at 5.9 µs (estimate, below) |
| Half, 90% and the last had finished after | 63.3; 63.3; 63.3 s, of 12 partitions | 69.6; 69.6; 69.6 s, of 3 nodes |
| A request's p50 and p99 | Not measured | 119 and 545 ms. The p99 of its five windows was 943, 649, 326, 479 and 379 ms |
| Computing | | 80% of the 8 cores |
| Sending and receiving, in the kernel | | 3% |
| Disk, in the kernel | | 7%. Beside that, a node's log thread was in an fsync for 34% of the time |
| Waking and sleeping | | 4% |
| Idle | | 6% |
| Waiting | | For a core: on average 12.6 threads, of which 6.6 were workers and 1.7 event loops |

The shares are from the kernel's scheduler statistics and a CPU profile of the three nodes, over 30 s. A partition or node has finished at 99.9% of its work.

**There is no tail** within the samples' resolution of about a second: the generator releases events in one order, so no partition can get more than its window ahead.
The partition that held most of that window had more work. With the busiest hub, it ran 11.2% of the invocations, against 7.6 to 8.4%, and its mean queue
was 715 KiB, against 191 to 452. Every partition had a queue, and the generator's send delay had a p99 of 22 ms. **The nodes are busy, so each event must cost less.**

### The limit, and the stages

The limit is the sum of the last column. Its measured parts are from a loop that does a ping's essential work on one thread, over three copies of 4 million rows.
The stages are shares of 22.5 µs, which an event took while the CPU profile ran. Their kernel time is in the last rows.

| stage | share | µs | limit, µs |
| --- | --- | --- | --- |
| Event JSON | 6.2% | 1.4 | 0.65 with the next row, measured |
| Handler, state and emit codecs | 13.4% | 3.0 | |
| Main row look-up | 3.3% | 0.7 | 0.16, measured |
| Reading rows that are not resident | 2.9% | 0.7 | 0.5, estimate |
| Record and delta | 8.0% | 1.8 | 0.12, measured |
| LZ4 compression | 4.2% | 0.9 | 1.05 with checksums, measured |
| Two followers | 12.7% | 2.9 | 0.33, measured |
| Three checkpoints | 5.5% | 1.2 | 1.4, estimate |
| Calls; timer index; log | 3.2; 0.9; 1.2% | 1.2 | 1.7 with the next row, estimate |
| Sockets and disk, in the kernel | 3.3; 7.3% | 2.4 | |
| Admission; rounds and fetches; event loop | 6.7; 3.8; 5.1% | 3.5 | 0: they shrink as batches grow. A batch had 3.9 events |
| Waking and sleeping | 4.3% | 1.0 | 0 |
| JIT compiler; garbage collection; guards and the profiler | 3.2; 2.6; 2.2% | 1.8 | 0 |

### What did not pay

One build switched between these variants every 3 s, on 2 million keys. Cells are the workers' µs per event, and in parentheses the log fsyncs per second, from three or four slices.
The totals are omitted, because checkpoints fell into some variants' slices only. The vCPUs waited 140 and 22 s for their host, so differences below 1 µs mean nothing.

| variant | 3 senders | 5 senders |
| --- | --- | --- |
| Unchanged | 16.8 (686) | 16.4 (605) |
| Prefetching each batch and its producer's state (`experiments/leader-path/input-prefetch.patch`). The later rows include it | 16.7 (648) | 18.1 (570), with a stall |
| The client lingers 15 ms instead of 5, and paces by 8 ms instead of 1 | 17.1 (490) | 17.1 (685) |
| Proposals every 25 ms at most instead of 10, and rounds every 8 ms instead of 3 | 16.8 (465) | 17.2 (493) |
| Both | 17.5 (391) | 17.2 (425) |
| Both, with rounds of 5 ms, and call results that wake no worker | 16.9 (422) | 16.9 (421) |
| Three awake workers per node instead of eight | 18.8 (542) | 17.5 (592) |

None is in the product. A saturated node batches by itself: the longer linger took a batch only from 3.7 to 4.4 events at best. Six slices each on a busy machine showed no gain of the prefetching either, with 13.97 and 13.95 µs.

Four small changes together took the allocations of `experiments/leader-path` from 5,200 to 4,760 bytes per event: a reused buffer for emits, no empty map per row, fewer readers
of the inline values, and a shorter stack probe. An event took 5,498 and 5,019 ns with them, and 5,524 and 4,958 without, so they were dropped too.

**A wrong guess.** On the busy machine, the nodes' mean commit took 30 ms, and the window waited in the generator's sending threads. We suspected that they had
limited the published rate too. On the idle machine they did not: the three used 2.0 cores, and five gained nothing. They now use 1.7, with a buffer per thread and
overlapping draws of keys. That matters with more server cores: on 20, the send delay had a p99 of 513 ms before this change.

### What stands in the way

Twice the release's rate needs about 16 µs, and 2.5 times that of Kafka Streams about 13.5.

| obstacle | measurement | what would remove it |
| --- | --- | --- |
| Each row is changed and checkpointed three times | Followers and two of three checkpoints take 16% of the CPU time, apart from the kernel's | Followers that install the leader's checkpoints. A failover then replays an interval on cold rows |
| The profile is flat | Apart from LZ4 and the context switch, no method has 2% of the samples | No local change |
| An event is copied and decoded through many small objects | 13 KB are allocated per event, 8.4 of them byte arrays. The largest site has 9%, and removing small ones gained nothing | Perhaps frames, entries and rows as slices of pooled buffers, through the transport, the log and the store |
| An event's own path takes 6.2 µs, against 0.8 in the loop | The rows of JSON, handler and record above. We think that it is cache misses; the machines have no hardware counters to confirm that | Handlers that change the encoded row, which is another API |
