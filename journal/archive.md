# The archive

The archive was built twice. The first version never reached main; its figures and the commits that they cite are marked
*first version*. [Not built again](#not-built-again) keeps what it learned about per-type retention and erasure.

## Problem

There was no backup, and at 150,000 events/s on three nodes a journal reached back two minutes. Copies of data
directories differ in age, so restoring them loses or repeats messages between keys. Unless a figure is given,
the options below were compared by reasoning, and only the chosen one was built.

## Writers that need no fence

| option | verdict |
| --- | --- |
| A lease or a conditional put on a manifest | Compatible stores differ in this, and it adds a request to every upload |
| Only the current leader writes | A paused leader's request can land at any time |
| **Every writer writes only committed entries, under a name that says which** | Chosen. Overlapping segments agree, so a stale leader costs only space |

That holds while an index has one entry. A forced recovery breaks it, so the recovery id is part of a
stream's name. A restore does too, and two of them can share a second, so each has a timeline with a random part.
In the first version, the timeline was at first a field of the partition header. A child of a split has no header before its
activation, and would have written into the founding timeline, so it is in the placement. A cluster that was founded
again has neither, so each new leader compares the archive's last segment with its own log.

Names sort by descending index, because S3 lists only forward, and the newest of 600,000 segments must take one request.

## The cut

Each partition is moved back while it reflects something that another lacks, which ends at the latest
consistent cut. The rules need a few rows (`PartitionSummary`), and a segment starts with all their values, so planning reads only the
last few segments. The uploader decompresses each entry for that. Without it, one machine would read every partition's log since its checkpoint.

| option | verdict |
| --- | --- |
| Send a message only once it is archived | Every set of log ends is consistent, but each hop takes a second, and an outage of the store stops messages |
| Cut all partitions at one time | Their clocks are lower bounds, not causal ones |
| Repair instead of moving back | Possible for a lost receipt, but not for a message whose sender is lost |

**Clients are a channel too.** The first version missed that, and 5 of the first 24 simulated runs lost events: a
producer's resume position, stored in one partition, covered inputs that another one's point lacked. The cut
cannot see which partition got which input. Taking the minimum over all partitions would resend from 0 where one
is idle. Now a restore gives every partition a recovery id, and `ProducerIdentity` takes the minimum of what each has settled. Producers report
their settled position to idle partitions too, so an idle one does not rewind a source (`idlePartitionDoesNotRewindAProducerToItsStart`).

The same runs showed a new outbox overtaking a restored one, and a snapshot that was ahead of the uploaded
log. Restoring that left a gap of half a second, at which the journals of its keys ended for good.

**A forced recovery breaks both rules for good,** unless they know of it. A recovered sender has lost messages that were received, so an outbox of an
earlier recovery id is exempt. A recovered receiver has lost acknowledged messages, and its position stayed behind until the next
message, perhaps for ever. It now skips to the sender's position when the sender's probe shows the gap.

**A split's copy is a channel too** (first version). The cut allowed a parent's cutover beside a child that had archived none of
its imported batches. The parent then copied its rows again, as after a forced recovery. That copy omits the producers'
positions, so the child applied resent events twice, in 3 of about 300 runs. A cutover now depends on the batches that the
child acknowledged before it. Depending on the child's activation would be simpler, but then an instant between
cutover and activation would be no cut, and the barrier below relies on every instant being one.

## Archived intents

Waiting for the upload of the intent is not enough. If its partition had earlier received a message whose
sending is not archived, the cut goes back before both, and the resent event gets a second hold.

| option | verdict |
| --- | --- |
| Track which messages each entry depends on | Confirmation travels one causal hop per round, and keys exchange hundreds per second |
| A watermark of times | Relies on the clocks of different replica sets |
| Each node computes the cut from the store | 14,000 requests/s on 60 nodes |
| **A barrier: all partitions archive what they had committed at one instant** | Chosen. A real instant is a consistent cut, and a restore takes the latest. The price is that any unavailable partition holds these calls |

The responder of the barrier keeps no state: it answers each round with its commit index and archived index. Answering only once
the upload is done would save up to 0.2 s, but needs a queue per requester and partition, which grows during an outage.

A cluster that was only cut off could go on sending archived calls beside its successor. So a node looks for a plan after the uploads and before it
sends, and `restore` looks for uploads after it has written the plan. One of them sees the other.

The barrier's promise ends where the restore is not at the latest cut: with a time, an earlier timeline, another archive (replication lags), or
a cursor that has crossed a gap. The simulator found one more within its first 200 runs. A second restore, at the latest point of a timeline
that was still suspended, reported that archived calls would resume, and correctly did not resume them. The summary now has that flag.

## Restoring

| question | choice | rejected |
| --- | --- | --- |
| How do nodes on many machines agree on the cut? | One plan in the store, named by the new timeline | Each computes it: a late upload changes the result |
| How does Raft start? | Equal rows on all replicas, at a new index with the first term of a new recovery id | As trusted copies: needs every replica for the first election |
| What does the new timeline refer to? | Nothing. It uploads its own checkpoints, and has no backup until then | A link to its parent: expiry and `--from` would have to follow chains |
| A drill with production's `archive.uri` | `restore` watches for uploads. Idle partitions write every ten intervals, so it waits up to twelve | 30 s between those writes: the wait, and an idle partition's lost interval, were three times as long |
| Where does the lost interval start? | At the time of a segment, taken from the majority's clocks under a lease, or at the first omitted entry | The last kept entry: hours too early on an idle partition |

## Losses at the end of a stream

Every object is named by a successor, except the newest. Their loss moved the cut back behind calls that had been sent, and the restore still resumed them.

| evidence | verdict |
| --- | --- |
| A message that another partition has received | Ordinary lag looks the same, and many calls follow no message |
| A manifest's `logOffset` beyond the last segment | Hours apart, and overlapping writers count different offsets |
| Other partitions' indexes in each segment | A call could leave before the next segment has them |
| **A receipt per node, written before the calls leave** | Chosen. One write per completed round, at most five per second, in parallel with the search for a plan. Nodes without such calls write none |

If every stream reaches a receipt's index, the instant of its barrier is a cut within the archive, so the latest cut has every call that the receipt
released. Otherwise the restore refuses, and `--time` continues with calls suspended, so no new option or plan field was needed. A lost `timelines/`
object had the same effect, since the timeline before it became the latest; its uploads are the evidence. A store that is rolled back as a whole holds
exactly what it would hold had the cluster been lost then, so nothing in it can tell. A timed-out write that lands late can put an older receipt back, which weakens only the evidence.

## A superseded cluster

Each uploader looked for a later timeline every ten intervals, and then refused only input. Now each node looks once per interval, its leaders step down, and its
replicas do not campaign. That covers timers, reads and calls with no rule for each, and takes fewer requests once a node leads more than ten partitions. Stopping while the store is
unreachable would close the remaining window, but makes every outage of the store one of the cluster.

## Testing

Of the simulator's first 200 runs, at least three had timers that never fired. That was no bug of the restore: with one replica down and another's
clock fast, a delay counts from the fast clock, by design. The test application now sets due times.

## Outages

Dropping the log and taking a snapshot later would keep the disks from filling. But deltas are undone backward, so
a gap ends every journal that crosses it. Replicas keep the log instead, and store the leader's progress so that a restart during an outage does not forget it. The quota adds 4 KiB per
entry, because small entries would fill the heap with the log's index first. A gap is reported where it still
arises: when a replica that was filled from a snapshot leads during an outage.

We took a successful write for proof that the archive had the entry. A test with real nodes unmounted a directory archive for 4 s. The leaders wrote on
into the empty mount point, and the real archive got a hole that only `restore` noticed. A segment now counts only if its predecessor is there before and
after the write, which costs two ranged reads. Each replica also stores the location at which uploads were confirmed, so an empty store there is an outage.

## Cost

The first version, at 150,000 events/s, in CPU µs per event:

| commit | log upload | journal files and expiry | snapshots |
| --- | --- | --- | --- |
| `af8213d5` | 1.2 | 4.3 | 1.0 |
| `eaf9caf1` | 1.3 | 0.1 | 0.3 |

The first added 16%, against a goal of 10%. Journal files read the log back, divide it by key and compress it
again, and double the stored bytes, at 254 per record each. So a key type now has them only if it has a journal retention. A snapshot
now follows a log of four times its size, instead of two.

The p99 stayed above the goal in both runs. Start with a paired baseline on an idle machine.

This version, paired on `fleet` (figures below): the median CPU per event was 49.6 µs with the archive and 49.7 without. The p99 is
open again. The cluster was at 92% of its cores, and the two bad runs with the archive delivered more than the offered rate, so they were draining a
backlog from before the measurement. Suspects, none of them checked: the checkpoints that follow the preload (2.3 of the archive's 7.9 GiB), and
the archive's fsyncs on the log's disk. Start with a rate that leaves slack, and the archive on another disk.

`fleet` at 150,000 events/s at commit `3351174d`, with three nodes that share 8 cores of a 32-vCPU AMD EPYC machine, and the archive in a directory of the
same machine. The runs alternated, and all were verified.

```sh
bin/bench --workload fleet --server-cores 0-7 --client-cores 8-15 --read-back-interval 50 \
  --rate 150000 --duration 35 --server-setting archive.uri=DIRECTORY
```

| measure | without | with the archive |
| --- | --- | --- |
| CPU per event, µs | 55.2; 49.7; 49.1 | 46.1; 49.6; 49.7 |
| Commit p99, ms | 30,769; 704; 193 | 13,795; 198; 12,124 |
| Time that the vCPUs waited for their host, s | 417; 19; 0 | 46; 1; 2 |

The CPU cost is below the variation between runs. That rate takes 92% of the cores, and **two of the three runs with the archive had a backlog of over 10 s**, one of them on a
quiet host. [A later trace](bugs/J29-J15-J13-near-saturation.md#j13-an-archive) found such a backlog without an archive too. The cost with an S3 store is not measured.

One of those archives had 4 million keys in 7.9 GiB. `cluster up --restore-from` restored it onto three nodes on the same 8 cores, and every partition served after 45 s.

## Journals in the archive

A scan that misses an entry in the log reads it from the archive by two ranged reads, [as the first version chose](#journals). Nothing more is written, so
events cost what they did. A restore continues its source's indexes, so the plan says which timeline has an index. A recovery stores no such point, and its
earlier stream can have diverged, so the archived part ends there.

| question | choice | rejected |
| --- | --- | --- |
| Where does the request wait? | On threads of its own | Inside `LogWindow`: the scan threads also load rows, and a slow store would stop handlers |
| What does a failed read return? | The records so far, with a page token; the next page fails | `truncated`: claims that records are gone. An error at once: hides the local records during an outage |
| Where does a retry start? | At the nearest cached position. The simulation found this: a page token that the leader had not cached needed all newer records without one failed request, and timed out | At the newest record |
| How is the segment found? | One listing of 1,000 names around the index, cached | A search per record: 20 listings |

On a busy machine, with three nodes on three cores, a directory archive of 540,000 records and `log.retention=8MiB`, 80 reads of up to 100 records took at most 185 ms, at a commit p50 of 49 ms
(`bin/bench --distribution skewed --keys 20000 --rate 8000 --warm-up 45 --duration 20 --journal-reads 4`). That run does not say which of them reached the archive. Neither 100 million records nor S3 is measured,
and a directory store lists its whole directory for each listing.

## Expiry

`backup expire` plans the restore at the oldest kept time, reads all of its objects, and deletes what precedes its checkpoints. Consistent cuts are closed under
the maximum, so a later time has a cut that is no earlier in any partition. That replaces the first version's barrier, needs no running cluster, and leaves the nodes
without permission to delete. A wrong clock can shorten the retention, but never takes the latest point. The price is a daily job, which reads one restore's worth of objects.

The manifest mirror stays. It repairs a node's own state store, which a cluster without an archive has no other source for, and a restore loses the last second.

## Not built again

All of this is from the first version. Retention per key type, journals of deleted keys and erasure are still missing. Deltas are undone on the key's current
data, so a deleted key needs its last data and record index kept.

### Journals

| option | verdict |
| --- | --- |
| Download whole log segments | No rewrite, but 3 MB per record at 150,000 events/s. The first default |
| Sorted files with Bloom filters, and compaction | A week has tens of thousands of files per partition to probe, or to merge |
| Files sorted by key hash, found through the chain | Built, and deleted after `c528cb49`. Median 87 ms and at most 395 ms per 100 records of 100 million, but 4.3 µs per event and twice the bytes |
| An index of keys per segment | A record already names its predecessor's entry |
| **Ranged reads of the log** | Chosen. A segment starts with the size of each entry, and each entry has a checksum: 12 bytes per entry. Median 82 ms, at most 201 ms |

We had assumed that reads need records grouped by key. But a key whose 100 records span the archive has one per file in either
layout, so both take two requests per record, of which skip pointers leave about 45 in series.

Records that must outlive the log still need a copy, because keeping the log for years would keep erased keys and other key
types too. That copy is now a segment without the other operations, so it has no format or reader of its own.

### Timelines that nobody writes

Planning a restore before stopping the old cluster is natural, and so is a second attempt at another time. Both left a timeline
that never expired. From the store alone, it looks like that of a running cluster with a long outage. Comparing its end with
our clock would let a drill with a wrong clock, or a short retention, delete the production's backup. So it must also be unchanged
in seven consecutive maintenances, and be older than its own cluster's retention.

### Erasure

Rewriting log segments would break the counters and blocks that a key's operations feed. Encrypting per key needs
a key store that is itself backed up. So logs and snapshots expire by age, a ledger makes a restore erase again, and
only journal files, which can live for years, are rewritten. The ledger first held hashes, for good, and a restore
would have hashed every key. It holds names instead, and expires with the log that has those names anyway.
