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
| A fingerprint of each record's key, in the leader's memory | 1 | 2 bytes of memory per retained record, and no effect after a failover | not built |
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
is mostly the commit that makes a read linearizable, which now sets the tail. Starting the scan before
that commit has not been tried.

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
