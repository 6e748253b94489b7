# Journal reads, replay and the test kit

## Reading a key's journal

The log already holds every record, and each names its predecessor's entry. The goal was a key's
last 100 records in 50 ms under load, at no cost to the write path.

| option | cost | |
| --- | --- | --- |
| A row per record, ordered by key | one more ordered insert per event on every replica, and its own retention | not built |
| Follow the chain on the partition's thread | up to 100 decompressions inside a round | not built |
| Follow the chain outside the partition | about 0.4 to 0.5 ms per entry under load | chosen |

The leader only supplies the head of the chain, after a commit. `LogScanner` then alternates between
the event loop, which asks the log for an entry, and a background thread, which decodes it. Records
gained one field, the reply, which is omitted when there is none. Emits and messages come from the
entry's stream blocks, asynchronous calls from their rows, and state differences from comparing a
record's main row with its predecessor's.

**The chain's pointer is not enough.** It is a lower bound on the entry's index. Scanning forward to
the first record of the key can find an *older* record, when a membership entry has shifted two
entries of the same key. No two entries have the same estimate, and each record's main row repeats
it, so the reader matches on that.

**Measured**, in one run at 300,000 events/s (docs/journal.md has the table): a hub's read takes 7 ms
at the median, and a key with 100 separate entries 39 to 51 ms. The goal is thus met for busy keys
and narrowly missed for colder ones. The probe's first round, on cold code, had a median of 222 ms
and a maximum of 2 s. That run also had a commit p99 of 5.9 s, with a load average of 150 on the
machine; there was no run without the probe to separate the causes. A run on the saturated cores
reached only 50,000 events/s, with medians of 32 and 113 ms.

The reads of one page are serial, with four changes of thread each. Decoding on the log's own reader
thread would save two of them. Skip pointers would allow parallel reads, but enlarge every record.
Neither has been tried.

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
