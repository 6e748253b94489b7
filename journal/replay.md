# Journal reads, replay and the test kit

## Reading a key's journal

The log already holds every record, and each names its predecessor's entry. The goal was a key's
last 100 records in 50 ms under load, at no cost to the write path.

| option | cost | |
| --- | --- | --- |
| A row per record, ordered by key | one more ordered insert per event on every replica, and its own retention | not built |
| Follow the chain on the partition's thread | up to 100 decompressions inside a round | not built |
| Follow the chain outside the partition | about 0.3 ms per entry under load | chosen |

The leader only supplies the head of the chain, after a commit. `LogScanner` then reads and decodes
the entries on other threads. Records
gained one field, the reply, which is omitted when there is none. Emits and messages come from the
entry's stream blocks, asynchronous calls from their rows, and state differences from comparing a
record's main row with its predecessor's.

**The chain's pointer is not enough.** It is a lower bound on the entry's index. Scanning forward to
the first record of the key can find an *older* record, when a membership entry has shifted two
entries of the same key. No two entries have the same estimate, and each record's main row repeats
it, so the reader matches on that.

**The first version changed threads four times per entry**, twice through the event loop. At 150,000
events/s on a busy EPYC (family 26), the coldest keys took 98 ms at the median, while 100 direct reads
of the same files from a separate process took 19 ms. The loop now copies a range of the log's index
into a `LogWindow` and holds its segments, and one thread follows the chain.

| key rank | p50 before, ms | p50 after, ms |
| --- | --- | --- |
| up to 10 | 14 | 7 |
| up to 100 | 48 | 22 |
| up to 1,000 | 70 | 33 |
| up to 10,000 | 98 | 36 |

That left maxima of 500 ms. They coincided with stalls of commits, and with checkpoints that took all
background threads at once; with checkpoints taken in turn, the maximum was 216 ms.

**Skip pointers.** The median then met the goal, and the tail of a cold key did not: it was 100 serial
reads of about 0.23 ms each, on a disk whose latency triples under other writes.

| option | serial reads | cost | |
| --- | --- | --- | --- |
| The last 8 indexes in the main row | 13 | 8 more numbers in each record, which do not compress | not built |
| A fingerprint of each record's key, in the leader's memory | 1 | 2 bytes of memory per retained record, and no effect after a failover | added later; see below |
| One pointer in the main row, which moves every 10 entries | at most 21 | measured below | chosen |

The entry that a pointer names has a pointer 10 entries further back, so each section of the chain can
start one read after the previous one. The sections only fill a cache for the unchanged serial scan,
which reads what it does not find there. It never waits for them, and a wrong pointer cannot change
its answer. Scans also got 10 threads of their own; that was not measured separately.

One run of 30 s each at 150,000 events/s, on an EPYC (family 25) whose other cores ran builds:

| key rank | p50 before, ms | p50 after, ms | slowest before, ms | slowest after, ms |
| --- | --- | --- | --- | --- |
| up to 10 | 7 | 6 | 27 | 21 |
| up to 100 | 19 | 11 | 83 | 29 |
| up to 1,000 | 30 | 13 | 111 | 30 |
| up to 10,000 | 33 | 16 | 48 | 22 |

In a second pair on a busier machine, the slowest read took 243 ms before and 108 ms after.

The write path gains no read, row or allocation. The log grows from 211.7 to 215.9 bytes per event
(`LogGenerator` of `experiments/engine-trade-offs`, 200,000 events in batches of 100). The first row
is mostly the commit that makes a read linearizable, which now sets the tail. That was true only
on an idle disk.

**Prefetching.** On a machine whose disk also served fault tests, the slowest reads took 79 to 106 ms.
A temporary trace timed each stage of 599 reads at 150,000 events/s, on an EPYC (family 26):

| stage | p50, ms | p99, ms | in the slowest read, ms |
| --- | --- | --- | --- |
| client to mailbox | 0.5 | 2.9 | 0.8 |
| mailbox | 0.1 | 4.4 | 0.1 |
| commit | 6.0 | 23 | 16 |
| scan | 8.6 | 54 | 78 |
| encoding | 0.3 | 1.7 | 1.7 |
| event loop | 0.1 | 3.6 | 0.7 |
| back to the client | 0.4 | 2.1 | 0.5 |
| whole read | 18 | 79 | 99 |

The slowest scan's threads spent 377 ms in 121 reads and 30 ms in decoding. The log uses direct I/O,
so there is no page cache, and a read took 2 to 3 ms while the disk was busy, about 20 times in
series. Commits were slow at the same moments. Decoding whole entries and garbage collection were
wrong guesses: only 3 of the 20 slowest reads met a pause of their leader.

Three changes followed. Each row adds one to the row above, and has three alternating traced runs of 30 s.
The last column shows how busy the machine was.

| change | p50, ms | p99, ms | slowest, ms | slowest scan after the commit, ms | call-free commit p99, ms |
| --- | --- | --- | --- | --- | --- |
| none | 18, 12, 11 | 79, 44, 30 | 99, 58, 39 | 78, 39, 25 | 37, 24, 18 |
| read ahead during the commit | 13, 10, 10 | 53, 29, 42 | 69, 55, 55 | 38, 37, 37 | 34, 22, 25 |
| `RecentRecordIndex` names all entries at once | 8, 8, 8 | 24, 21, 37 | 35, 31, 43 | 15, 13, 26 | 25, 21, 28 |
| 32 scan threads instead of 10 | 13, 6, 13 | 28, 27, 33 | 42, 36, 49 | 17, 15, 14 | 31, 32, 34 |

Reading during the commit did not reach the goal by itself. The index is the main gain. The threads
cut 100 reads from 10 rounds to 4, but their gain is within the noise of these runs. The index holds
hashes of 4 bytes: with 2, a cold key would have about 8 false matches in 500,000 records, and each would
leave one more record to the serial scan. It only fills the read-ahead cache, so it cannot change a page.

Three alternating pairs of 60 s without the trace, of commit `2b60119` and its parent:

| | worst p99 of a rank, ms | slowest page of 100 records, ms | slowest shorter journal, ms | call-free commit p99, ms | CPU per event, us |
| --- | --- | --- | --- | --- | --- |
| before | 74, 119, 78 | 122, 155, 105 | 59, 115, 65 | 33, 47, 31 | 33.3, 33.4, 34.0 |
| after | 34, 27, 31 | 47, 29, 39 | **52**, **51**, 34 | 34, 21, 31 | 33.9, 34.9, 33.8 |

The two reads above 50 ms were not traced. In the traced runs, the commit was the largest part of most slow reads.

The write path gains one array store per record and one array copy per entry. A hot key
(`--distribution hub --rate max`, 10 s) was slower in each of six alternating pairs, by 1 to 15% and 6% on average:

| | thousand events/s |
| --- | --- |
| before | 159, 175, 167, 148, 144, 160 |
| after | 157, 152, 160, 147, 141, 137 |

That is not fully explained. Five other runs without the change ranged from 146 to 179. One profiled run
of 20 s with it reached 180, and the index had 1% of the partition's samples (43 of 4,349). It needs an idle machine.

Two cases remain slower. Records that are older than the index or the leader get only the first and third
change. A node's first reads run cold code: they took up to 379 ms in the first second of the benchmark's
warm-up, when commits were also slow. `WarmUp` reads no journal.

**Deletion ends the journal.** A deleted key has no row, and so no head. A tombstone would keep the
history readable, but deleted keys would then occupy space until something expired them.

## Replay

Each record is replayed from the *recorded* state before it, not from the previous replayed state.
One difference then does not cascade, and a record that cannot be checked does not end the replay.
Both the record and the run go through the same `StoredRecord.describe`, and the results are
compared.

The main row is in every record, but map entries are only in the record that wrote them. Treating
an entry that was never seen as absent would report false differences on every long-lived key.
`KnownRows` distinguishes unknown from absent, and a run that reads an unknown row counts as not
checked.

## The test kit

| option | |
| --- | --- |
| A whole `Node` on the simulator's kernel | It ticks every 10 ms, so a 30-day timer is 260 million ticks. An election takes 350 ms or more, so a crash would change `context.now()` and with it the outcome. Not built |
| A fake `Context` | A second implementation of every rule. Not built |
| The production `Partition` and `CallScheduler` over a log in memory | chosen |

Everything above Raft is production code. Time stands still between calls of `advanceTime`, which
jumps by the leader's own `getIdleNanos`, and a restart takes no time. The simulator's kernel models
random delays, networks and disks, none of which the kit has, so they share no classes.

With one log, a crash at any instant equals a crash just before or just after some commit, which
makes "every possible point" a finite list. A restart resumes calls by service and not in commit
order, and that order decides later invocation ids. The kit therefore answers one call at a time,
by service name, and only when nothing else can run.

The determinism check first restarted the node after *every* commit, and never ended: a resent
event is answered only after a commit, which crashed the node again. It now restarts after each
entry that holds a record.

On a loaded machine, the freight example's plain tests took 11 to 47 ms each once the JVM was warm;
the first test took 0.4 s, and the first with a call 0.15 s. A whole trip with every crash point took
1.2 s. Open calls are polled every 10 ms of virtual time, so a service outage of a day takes 1.4 s.
