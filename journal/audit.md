# Audits

## The independent check of format 4

The auditing model wrote none of the product code. [The short scenarios](ci-verdicts.md) have their own entry.

### Method

A harness that shares no code with `verification` starts three node processes behind TCP proxies. It records what
Java producers, single events, HTTP events and batches, readers, two subscriptions and a mock service send and receive.
Each invocation emits its key's hash, so the checker replays every key on a model. The machine's load average was 50 to 250
on 32 cores, so the runs have 400 to 1,000 events/s and say nothing about speed.

| promise | source | check |
| --- | --- | --- |
| An acknowledged input is processed once, in its sender's order; a refused one never; none without a quorum | brief; invariants 1, 6, 11 | outcomes against receipts |
| Emits arrive once, in order; one writer per key; reads are linearizable | brief; invariants 2, 7 | hash chain, two subscriptions, Java and HTTP reads, journal pages |
| A call has one id and one request, and a replay sees its result; at-most-once calls are sent at most once | brief; invariants 3 to 5 | the service's log |
| Messages arrive once, in order; a failed invocation leaves nothing | invariants 1, 6, 9 | receipts, digests of maps and timers |
| A timer fires once, never early, and within 5 s of its due time or its key's last earlier input | brief; invariant 8 | model of each key's timers |
| An input from after the due time runs after the timer, also during faults | invariant 8 | submit times, with 100 ms of tolerance |
| A buffered input from before the due time runs first, under overload | invariant 8 | keys with one producer, behind bursts of 2 ms events |
| No input from before a firing's watermark runs after it | invariant 8 | the same, for all keys and faults |
| Overload ends | invariant 15 | each burst drains |
| Another event under a used position is never acknowledged, and a true resend never conflicts | `docs/clients.md`, `docs/http.md` | Java and HTTP senders that do both |
| After `restore` or `recover` and a resend, each event, message and timer has taken effect once, and each hold with archived intents has one id | invariant 16, `docs/backup.md` | sums per key, against the source |
| A value is exact, or is refused | invariant 13 | 172 spellings of events |

Read, but not run here: the rules for abandoned calls, the archive's barrier and cut, and the start's check of the archive.
Not covered: Kafka, S3, TLS, wrong clocks, rolled-back disks, upgrades, and a restore onto another number of nodes.

### Runs

| commit | seed | faults | size | result |
| --- | --- | --- | --- | --- |
| before the merge of credit | 101 | 13: kills, pauses of 30 s, cuts, overload | 283,378 invocations, 44,858 firings | passed |
| the same | 102 | 4 overloads of about 19 s | 386,829 invocations; 36,656 inputs buffered for over 3 s | **136 late timers, the checker's error**: it counted keys whose earlier input was still buffered when another producer's input fired the timer. The corrected checker was not run on this history |
| the same | 103 | none | 11,933 firings | passed, but 496 of the hot key's 497 firings were incomplete |
| before the merge of timers | 1 | 4 restores, one just after a failover and one 5 s after a restore | 61,131 events, 3,707 holds | passed |
| before the merge of credit | 2 | `recover` with empty nodes, a kill of all nodes, `recover` on a sole survivor, a restore | 50,111 events, 3,038 holds | passed |
| the same | 104 | 13, with an archive and 7 snapshots | 221,266 invocations | passed |
| `c9b452f5` | 105 | 15, with an archive, an emptied disk and 13 snapshots | 144,188 invocations | passed |
| `c9b452f5` | 106 | none | 3,712 firings | passed, but 303 of the hot key's 315 firings were incomplete. On this machine, clients were probably over 0.1 s behind, so the fix is confirmed in the simulator only |
| `3a42384e` | 107 | 12, with an archive and an emptied disk | 107,282 invocations | **2 timers were 5.6 and 7.1 s late**, of 8,138 outside faults; no other violation. The cause was not traced. WATERMARK-F1 fits, and so do the handovers that followed the last restart |
| `3a42384e` | 3 | `recover`, and a restore just after a failover | 18,221 events, 1,106 holds | passed |

In the runs with seeds from 101 on, no input overtook a timer by more than 3 ms, and none ran over 1 ms behind a watermark.

### Finds

| find | class | outcome |
| --- | --- | --- |
| A key with 100 events/s or more never got a firing with complete inputs, on an idle cluster. A handler that sets an incomplete timer again would never act | other | fixed: the key waits for the clients' answers |
| A handler that allocates without bound was not quarantined for 2.5 minutes. Its violations were counted per term, and its collections ended each term | availability | fixed: `QuarantineTest.inconclusiveViolationsCountAcrossLeaders` |
| A `Date` without an offset was read as UTC; snake case under `@JsonUnwrapped`, `late` for a record's `isLate`, and a `@JsonRootName` gave 0 or false; the map keys `"1"` and `"01"` were merged | wrong answer | fixed, and the spellings were run again |
| A client that answers every 2.8 s makes all timers up to 5.6 s late | timer deadline | open: [WATERMARK-F1](bugs/WATERMARK-F1-slow-client.md) |
| After a restore, an open named producer fails with `POSITION_GAP`, where the manual says that it is fenced | documentation | the manual names both |

A wrong guess: that credit would let messages fall behind without bound, since an outbox is one sender among many. In the
simulator, at 2.5 times the capacity for 40 s, the longest delay was 0.2 s with one producer, 2.6 s with 20, and 3.2 s with six and
three messages per event. Timers do not wait for a message in an outbox, and the watermark does not show it.

## Audit by a new maintainer

The findings of one pass over the finished system. [Bugs](bugs.md#audit) lists the defects among them.

## A second application, from the manual alone

`examples/settlement` was written from the manual and the Javadoc, before reading any source. It
compiled at the first attempt, and its run on three processes with a kill passed once a guessed
package name was corrected. Two of its nine test-kit cases failed, both through the product's
defaults. Probing the JSON codec with what a billing system would send found the rest.

| finding | change |
| --- | --- |
| A refused refund dead-lettered the invocation and discarded its state, so the due timer debited the payer again | An uncaught refusal after a successful call pauses the key |
| `"amountCents": 12.5` became 12; `null` and `""` became 0; `7` became true; `1` became the second enum constant | They are undecodable |
| State lost private fields without getters, and the offsets of times | It is written from its fields, with zones |
| A `LinkedHashMap` in state came back sorted, so evicting its oldest entry removed another | It keeps its order |
| A helper such as `isEmpty()` on a state record paused the key at its next read | Derived properties are not stored |
| The manual warned that `Set.of` in a request pauses a key after a failover | Sets are sorted |
| A service that answers 204 had no declaration: with `Void`, the call was retried for a day or paused its key | `Service.of(name, requestType)`; `Void` is refused with that advice |
| An undecodable response gave a parser's message, without the call | The error names the call, and says that it succeeded |
| The manual did not say what an HTTP attempt looks like, how events of several kinds are declared, or that a message has no sender | Three sections in `docs/handlers.md` |
| No page named the package or artifact of `LocalCluster`; the client's page said that connections are never encrypted | Corrected |

An explicit `TerminalException` after a call still dead-letters: there the handler has decided.

Left as they are: a repeated JSON property takes its last value, because detecting it costs a set
per object on every event; and a number for a time means seconds, as everywhere in Jackson.

## The contracts of libraries

| contract | source read | result |
| --- | --- | --- |
| RocksDB: ingestion syncs each file and its directory; a failed compaction is counted in `background-errors` | `options.h`, `external_sst_file_ingestion_job.cc` and `db_impl_compaction_flush.cc` of 11.9 (the build has 11.8.1) | The store matches. It writes no memtable, so no flush rule applies |
| A file's name is durable only with its directory | the code's every create, rename and delete | The log and the store match. `dockslip init` did not. The three copies of the directory sync are now `DurableFiles` |
| Netty: buffers are released | 80 rounds each of 11 kinds of request (aborted, oversized, malformed, 400 pipelined, event streams, bad frames) against three nodes with `leakDetection.level=paranoid`, while the service dropped connections | No leak was reported |
| Netty: nothing blocks an event loop | `NameResolutionTest` | Connecting to a peer by name ran the JDK's blocking look-up on the loop that runs every Raft group. The manual's Kubernetes set-up uses names |
| Netty: writes are bounded by the caller | the code | Client sessions, previews, event streams and HTTP responses check writability or have a byte limit |
| Kafka: `initTransactions` settles the previous transaction, and a timed-out commit may succeed | the code, against [the connectors' entry](kafka-connectors.md) | The sink matches. Its cursor topic was less durable than its records |
| The Idempotency-Key draft | its source in `ietf-wg-httpapi/idempotency` | Outgoing ids lacked the quotes; incoming ones accepted Java's escapes |
| Jackson's coercions | its 3.3.0 source, and probes | See above |

The draft asks for 409 while the original request is in progress. The API instead waits, and answers
200 or 202 as it does for the original, because that tells the client that its event is durable.

Quoting outgoing ids is a trade-off. A service that follows the draft refuses a bare id, one that
validates a UUID refuses a quoted one, and one that treats the header as opaque takes both. The
default follows the standard, and `CallIdHeader` covers the rest.

## Warnings and caveats

The manual's and the Javadoc's caveats, the journal's open points and each log message at level warn
or error were checked for a wrong result, a loss or a leak under default settings.

| caveat | verdict |
| --- | --- |
| "An output without a subscription keeps all emits", beside a runbook that advised `subscription delete` | Deleting the only subscription freed nothing, and the partition went on refusing input. `dead-letters` grew likewise. Releasing emits on that deletion was rejected: a temporary subscription would destroy what a later consumer needs. `output discard` is explicit instead |
| "Avoid `Set.of` in requests"; "replicate the cursor topic"; "a call is not undone" | Fixed, as above |
| A killed node leaves `liblz4-java-*.so` in the temporary directory | Bounded: lz4-java 1.14.1 deletes those older than an hour whenever it loads |
| "Never reuse `cluster.id`", for call ids | A cluster that was wiped and bootstrapped again from the same files repeated its call ids, so a service would answer with the old responses and do nothing. Ids now also derive from the time of their partition's first invocation. Each invocation's own time was rejected, because a crash can move it, so the test kit could not compare ids; so was starting invocation ids at the time, which makes them long in every record and command |
| "Stored cursors belong to one cluster" | A cursor from an earlier cluster skipped emits once the new output had passed it. A cursor now carries [the id of its history](cursor-identity.md) |
| Not stated anywhere: a key without state keeps its main row until `deleteKey` | Now documented, and left. The row points to the key's journal, and dropping it once the log has passed that entry needs a sweep of all keys |
| Named producers are kept for good | Left: forgetting one would apply its inputs twice |

### Delayed commands

The guarantees warned that a delayed `pause` or `retry` could undo a later command.

| option | verdict |
| --- | --- |
| Deduplicate by a command id | An attempt of a command that timed out is no duplicate, and would still apply after a later command |
| A version in the leader's memory | After a failover, the client cannot tell whether its attempt took effect |
| A version in the key's row | An empty key's row is deleted, so the version would either repeat or leak |
| **A compare-and-set on the id of the key's last command, in the idempotency table** | Chosen. It covers both cases and expires by itself. A command takes two commits instead of one |

`subscription delete` had the same flaw without a warning, and uses its epoch as the version. With the
checks removed, 7 of the 10 cases of `DelayedCommandTest` fail; with only the comparisons removed, 4 fail,
among them two of the other three.

Left as they are:
- An HTTP request that its sender has abandoned starts its command when a node reads it. Closing that
  needs a precondition from the sender, such as `If-Match`. An `ETag` on `GET /v1/keys/{type}/{key}` was
  considered and not built. `If-Match` needs a strong validator, but the last command's id stays the
  same while the state changes, and reading it adds up to three row lookups to every read of a key. The
  id needs a resource of its own, and `Admin` methods that take a version. A subscription has one
  version per partition and is deleted in each separately, so a 412 could follow a partial deletion.
- `redrive` and `discard` are unconditional. A repeat commits no input twice, and n concurrent
  conditional commands on one key would take n²/2 requests.
- A delayed `node drain` or `node activate` can undo a later one. That moves replicas, and changes no result.

## Design

The path of an event changes threads six times, and each hop is a lambda, so a stack trace shows
only one leg. The table in `docs/architecture.md` now names the method on both sides of each hop.

A search for shared runs of six lines found 275 pairs, of which 19 were identical text. Those in the
product are parameter lists and the copy methods of records; the rest were test set-up. No logic was
repeated, other than the directory sync above.

A count of references found two unused methods, now deleted, and one constant that only a test
used. `DockslipServer` also sampled readiness and disk space, which are classes of their own now.
Metaphors in names (donor, welcome, evacuation, room, quiet) were replaced by technical terms.

Some class names occur twice, such as `Leader` (Raft's role, and a partition's term), `Producer`
(the client's, and its row in the engine) and `RunQueue`. They were left, since each pair lies in
different packages.

`PartitionReplica` both drives Raft and owns the store and the log's retention, which is about a quarter
of it. Both halves call Raft and the listener, so a split would add as much forwarding as it removes.
A second count of references found no unused method, field or setting in the product.

## The end of a recovery

The fix that reports a recovery until its end is durable was reviewed by following the in-memory flag to
every message. Acknowledgements and campaigns use the corrected health, and votes and recovery responses
wait for the fsync. Only a pre-vote leaves earlier, and it binds nobody. An acknowledgement that did not
count is repeated at the next heartbeat. No defect was found.

## The last five fixes

| fix | result |
| --- | --- |
| The log's parity block | No defect. A repair is accepted only with the batch's address, nonce and checksums, and is synced before the manifest seals it. It had run only on the simulated disk, and now has a test with direct I/O. The search verifies the batch once per block, so it is quadratic in the size of the one torn batch; not measured |
| A new deadline for a call without an attempt | No attempt can leave outside the window. The count rises before the send, only the leader that created the call renews it, no call id is queued twice, and the call is resubmitted after the commit, so its first attempt follows the lower bound from which the deadline counts |
| Dropping snapshot senders at each tick | Correct, but it treated the symptom. A replica that has resigned now starts no transfer, and `SnapshotTest` has the case |
| Four threads touch the heap | The option also applies when a heap grows: 256 MiB got one thread instead of eight. The manual's example raised only `-Xmx`, and now raises `-Xms` too |
| The harness's HTTP timeout | [As strict](bugs.md#review-of-changes-to-the-tests) for every answer that arrives |

## The stored data directory

The fixture of `DataFormatTest` is written by three nodes whose clock is set to 2020, so its timers
are overdue for every reader. Writer and test both scan the state stores, to show that one set of keys
is checkpointed and the other is not: a node that cannot read its store would otherwise rebuild it
from the short log, and pass. An archive that was written before the partition's header gained a
field failed the test, as it should.

## The promise check of `1bfa304`

The checker wrote none of the product's code. It listed 80 promises from the requirements, the manual and the
Javadoc. 47 runs on one machine and one with power loss acknowledged 265,105,021 inputs without a
violation, and none was repeated. [Testing](../docs/testing.md#results) has the figures.

A review of the changes since `aeaca63` found no wrong answer or data loss, and these defects:

| finding | outcome |
| --- | --- |
| The trial of paced checkpoints slept as long as a slice had taken, so a paused process would have stalled as long again, even for an urgent checkpoint | Not merged. The patch in `experiments/` sleeps at most 2 ms |
| A new leader defers a storm even if no producer resends, which the guarantees did not say | Documented |
| Messages and call results that a storm causes count as a resend, so it can interrupt itself until the resend's deadline | Left. The minimum drain rate rises to compensate |
| With fewer than 32,000 overdue keys, the collected keys could stay in memory for the leader's lifetime | A started preload now finishes |
| No test failed if an interrupted drain kept its lower rate | `OverdueTimersTest` has the case |
| The first example of the client, in the manual and the Javadoc, used the HTTP port | Corrected |

What the check does not show:

- `timer-storm` measures the live p99 from the first firing. That now comes after 7.3 to 7.8 s, against 4.7 s
  when seed 8201 failed. A resend that takes longer than 8 s, as it did then, would still overlap the drain.
- The run with power loss had 80 s of load at 20,000 events/s, less than the earlier ones.
- A search of the tests found none for an expired or expiring certificate, the limit of 16,384 HTTP
  connections, or the limits of 1,024 blocked handler runs. `TlsSecurityTest` has since covered the expired certificate.
