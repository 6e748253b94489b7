# Threads and wake-ups

## Problem

On 60 machines, a node with 2,500 events/s took half a core apart from the network, and three nodes at 150,000/s took twice the CPU time per event of saturated ones.
We suspected threads that wake for little or no work.

`bin/bench` can now [run that shape on one machine](../docs/benchmarks.md#many-nodes-and-clients). Its first count, at `128586dd` with TLS, was 1.7 context switches, 2.9 client segments
and 0.2 peer segments per event. **That machine was busy**, which inflates all times, so the table is for its shares. It has a profile of CPU time and one of context switches.

| thread | CPU time | switches per event | cause |
| --- | --- | --- | --- |
| Workers, with the watchdog | 36% | 0.48 | A wake-up per partition for each batch, fetch, commit, call result and due timer. The watchdog's tick was a fifth of the switches |
| Event loop | 33% | 0.49 | A packet per client and event |
| Log | 12% | 0.49 | Each release: three fsyncs and their writes, on each replica |
| Resource guard | 2.6% | 0.10 | A sample every 4 ms, while any handler had run since the last one |
| Manifest mirror; compaction guard | 1.1; 0.9% | 0.02 each | A poll of files every 20 ms |
| Certificates | 1.2% | 0.007 | Both signatures were verified again each second |
| Calls | 3% | 0.04 | Two wake-ups per call |

Packets and releases are the large items. [The write schedule](write-schedule.md) and [commit rounds](commit-rounds.md) address them. This entry has the rest.

## Threads that polled

| thread | now | switches per node and second, before and after | µs per event |
| --- | --- | --- | --- |
| Resource guard | The watchdog samples the same threads anyway, and wakes the guard when it finds a handler | 258; 88 to 105 | 6.8; 1.3 to 5.6 |
| Manifest mirror and compaction guard | Every 20 ms for a second after a commit and during compactions, otherwise every 500 ms | 115; 5 to 15 | 5.2; 0.5 to 0.7 |
| Certificates | Compares the files' bytes, the key's permissions and the dates, and verifies only after a change | 18; 3 | 3.1; 0.8 |

These are separate runs on the busy machine, and the later ones have other changes too. The guard's higher figure is from saturated cores, where a handler that waits for a core is always in progress.

- The guard still sees a callback within 4 ms of its start. Waking it only at the watchdog's second sighting would make it idle, but a callback could allocate 40 MB more before its baseline.
  An application's own threads are now sampled every 50 ms under light load, as they already were on an idle node.
- One interval of 200 ms for the mirror was simpler, but a stale mirror has [lost a partition](audit-phase-1-fixes.md) before. A compaction that RocksDB starts because of a file's age can now go unnoticed for 500 ms.

## Fewer awake workers

`RunQueue` woke a second worker whenever a second partition was ready, although most rounds take a fraction of a millisecond. It now keeps each partition's mean round time, and wakes none for
a round that the running workers should reach within 1 ms. A round that has overrun counts with its elapsed time. The watchdog's tick repeats the check, so **a worker that blocks can delay another partition by one tick of 4 ms**,
where it did not before. A lone request finds no running worker, and takes the same path as before.

One build switched between variants every second ([the patches](../experiments/thread-wake-ups/README.md)), on an idle 32-vCPU machine with three nodes on 8 cores. All runs were verified, and all had commit rounds.
Cells are the workers' ms of CPU time per second; their context switches per second; the leaders' mean commit time in ms.

| variant | 150,000/s, two runs | 300,000/s, one run |
| --- | --- | --- |
| A wake-up per partition | 2,952; 4,976; 13.5 and 2,797; 5,070; 13.3 | 4,908; 4,915; 28.3 |
| Followers apply every 30 ms, and acknowledge without a wake-up | 2,982; 4,882; 13.5 and 2,732; 5,057; 12.6 | 5,141; 4,866; 25.8 |
| The same, **with the 1 ms rule** | 2,822; 4,163; 13.3 and 2,671; 4,167; 13.1 | 5,191; 4,896; 22.4 |
| The second row, with short slices for loop and log, and `SCHED_BATCH` for workers | 2,836; 5,804; 12.9 and 2,849; 5,709; 13.0 | 5,010; 5,489; 27.0 |
| The second row, with background threads at `nice` 7 | 2,913; 4,853; 13.6 and 2,783; 4,900; 13.0 | 4,985; 4,955; 25.4 |

A second run at 300,000/s had a backlog, and its variants' commit times were within 4 ms of each other. Five slices each are too few to show an effect on the tail, which single pauses set.

The rule by itself, as it is in the product, and two more variants had one run each:

| variant | 150,000/s: loop; workers | commit, ms | 2,500/s per node from 30 clients: loop; workers | commit, ms |
| --- | --- | --- | --- | --- |
| A wake-up per partition | 950, 8,543; 2,902, 4,902 | 14.0 | 362, 4,174; 368, 2,465 | 5.6 |
| **The 1 ms rule** | 952, 8,560; 2,821, 4,050 | 14.4 | 368, 3,863; 363, 2,334 | 5.6 |
| With call results that wait for the commit round | 958, 8,584; 2,851, 3,934 | 14.5 | 364, 3,873; 363, 2,335 | 5.7 |
| With an event loop that wakes at most once per ms | 628, 2,726; 2,834, 4,135 | 23.9 | 367, 3,181; 396, 2,500 | 11.1 |

**The rule gains 0.5 µs per event at 150,000/s, and a sixth of the workers' switches. It gains no CPU time on a node with 2,500 events/s**, where the busy machine had shown 8% of the workers' time.
A limit of 4 ms gained no more there.

## What did not pay

| attempt | why |
| --- | --- |
| Followers that apply in intervals | Their cost is per row. With commit rounds, a follower gets about one entry per interval anyway |
| Hints to the kernel's scheduler | Short slices halved the log's wait for a core at 300,000/s, and moved it to the workers. A first trial on the busy machine, with commits of 29 ms against 49, was noise |
| Call results in the commit round | A few switches fewer, and no CPU time. It would also slow a key that calls often |
| A paced event loop | It saves 2.2 µs per event at 150,000/s, but each of a commit's hops waits, for 10 ms in all. Only clients' packets can be batched without that |
| A watchdog without a tick | Not built. Its tick was 1.5% of a node, and a timer per round needs as many wake-ups |

**A wrong guess.** We expected the wake-ups themselves to be the cost. Parking and waking workers was 4% of a node. The rest of a worker's 45 µs per event is the same code as at saturation, where it takes 14, with no method
above 2%. We think that a round finds its code and rows evicted from the caches; the machines have no counters to confirm it.

## What stands in the way

- **Rounds and releases.** In [the simulator's budget](../docs/testing.md#cost-budgets), a node with 2,500 events/s has 685 rounds and 388 fsyncs per second. One release per burst of input would need about 300 fsyncs.
- **A tenth of the load costs more.** At 250 events/s, nearly each event has a commit of its own: 1,200 fsyncs and 484 wake-ups per second. That buys a latency of 9 ms instead of 21.
- **An idle node is not silent.** With 30 clients, it exchanges 549 frames per second with them, for the watermark and expired fetches, and those wake a worker 48 times. Each idle leader has four rounds per second, and the node's
  tick of 10 ms remains: it serves timers, retries and the detection of pauses.
