# Journal

One entry per design decision, with the options tried and their numbers. [`bugs/`](bugs) has each bug by id, and [`unlanded/`](unlanded) designs that are not in the product.
[Thresholds of the runtime's heuristics](heuristics.md) has the internal rules that the manual leaves out.

Language models wrote the code, the tests and this journal. An *independent* audit or review is that of a model which had not written the code
under test.

## Consensus and the log

- [Consensus: an own Raft core](consensus.md)
- [Fencing: the term, and a lease on top](fencing.md)
- [The write-ahead log](write-ahead-log.md)
- [Fsyncs on a commit's path](commit-fsyncs.md)
- [Commit rounds](commit-rounds.md)
- [Disk loss: rejoining as a non-voter](disk-loss.md)
- [Handing leadership over](handover.md)
- [Failing over without a timeout](failover.md)
- [Time: bounds from a majority of clocks](majority-clock.md)
- [The cluster's format version, and partition ids](format-version.md)

## Rows

- [State store: the row cache and its checkpoints](state-store.md)
- [The point row store](point-row-store.md)
- [The row cache](row-cache.md)
- [The row index's file](row-index-file.md)
- [The row dictionary](row-dictionary.md)
- [Row deltas, and values in rows of their own](row-deltas.md)
- [Changed ordered rows in memory](ordered-rows.md)
- [Materializing state on followers](follower-state.md)
- [The followers' path](follower-path.md)
- [What three replicas cost](replica-costs.md)
- [What the state store and the followers cost](storage-costs.md)
- [When checkpoints run](checkpoint-scheduling.md)
- [Encoding records: full values or deltas, and compression](record-encoding.md)
- [Invocation records: logical or physical](invocation-records.md)
- [Bounds on log entries, housekeeping and memory](entry-bounds.md)
- [Sizing memory from the machine](memory-sizing.md)
- [Bulk deletions](purges.md)

## Values

- [Exact values](exact-values.md)
- [Classes of other languages and libraries, and vendors' JSON](foreign-values.md)
- [The stored form of state](state-codec.md)
- [Direct JSON for events and emits](direct-json.md)
- [Plain JSON properties, and the rest of the leader's path](plain-properties.md)
- [The encoding of arguments](text-encoding.md)

## Input and clients

- [Input deduplication](input-deduplication.md)
- [Positions are compared with their content (N3)](position-content.md)
- [Used positions across partitions (CONN2-F7)](positions-across-partitions.md)
- [The cost of small batches](producer-updates.md)
- [Deferred entries and shared work of small batches](deferred-entries.md)
- [Batching and failover in the client](client-batching.md)
- [One write schedule for a node's clients](write-schedule.md)
- [Memory that clients hold](client-memory.md)
- [Handing a partition to another consumer (S1, N8)](consumer-handover.md)
- [The identity of a cursor](cursor-identity.md)
- [The HTTP API and observability](http-api.md)
- [The cost of HTTP events and NDJSON lines](http-costs.md)
- [Kafka connectors](kafka-connectors.md)
- [Verifying Kafka's offsets and transactions](kafka-verification.md)
- [Repairing a Kafka transaction without markers (EDGE-F5)](unfinished-transactions.md)
- [Slow links to Kafka (CONN6-F3)](slow-kafka-links.md)
- [Submit and tail](submit-and-tail.md)
- [Two leads on clients that did not reproduce](client-leads.md)

## Scheduling and timers

- [Work classes](work-classes.md)
- [Overload: the collapse, and credit](credit.md)
- [A light client behind a backlog](light-senders.md)
- [Submit times and the input watermark](input-watermark.md)
- [Messages between keys in the input watermark](message-watermark.md)
- [Timers](timers.md)
- [Timers after an outage](timer-storm.md)
- [Scheduling handlers](handler-scheduling.md)
- [Threads and wake-ups](thread-wake-ups.md)
- [Inline handlers or a virtual thread per invocation](handler-threads.md)
- [One key's backlog](key-backlogs.md)
- [Backlogs that outlasted a scenario](backlogs.md)
- [Draining a backlog of calls](backlog-pacing.md)

## Calls

- [Call intents and ids](call-intents.md)
- [When a call's outcome is known](call-outcomes.md)
- [A missing route or a missing resource](missing-routes.md)
- [Permits for distant nodes, and without an issuer](rate-limit-permits.md)
- [Three call queues](call-queues.md)
- [Failures after a call](abandoned-calls.md)
- [Calls that always fail](failing-calls.md)
- [Open calls and blocked timers](open-calls.md)

## Applications

- [Isolating application versions](application-isolation.md)
- [Containing inputs that kill a JVM](containment.md)
- [Finding the input that ends successive processes](crash-evidence.md)
- [Deployments and rate limits](deployments.md)
- [State fields that another version has added](added-fields.md)
- [Which version handles a call's result](result-versions.md)
- [Spans](tracing.md)
- [REST services](rest-services.md)
- [Journal reads, replay and the test kit](replay.md)

## Clusters and recovery

- [The control plane](control-plane.md)
- [Placement and leader balancing](placement.md)
- [Splitting a partition](partition-split.md)
- [Importing a split's batch in pages](paged-import.md)
- [Scaling to 60 nodes](scaling.md)
- [A million events a second](million-events.md)
- [Reusing a dead node's id](node-id-reuse.md)
- [A node's restart](startup.md)
- [Slow nodes](slow-nodes.md)
- [Starved nodes](starved-nodes.md)
- [A starved node and a zone's rebuild on separate machines](starved-machines.md)
- [One online recovery, and starts that check the archive](recovery.md)
- [Restored copies](restored-copies.md)
- [The archive](archive.md)
- [When a timeline is a backup, and when it began](archive-completeness.md)
- [Call records](call-records.md)
- [Messages after a recovery](messages-after-recovery.md)
- [Emit sequences and cursors across restores](emit-sequences.md)
- [Splits of two histories](splits-of-two-histories.md)

## Operation

- [Security](security.md)
- [The web console](console.md)
- [Logging without blocking](logging.md)
- [Packaging](packaging.md)
- [The Helm chart](kubernetes.md)
- [Native libraries and noexec volumes](native-libraries.md)

## All keys of a type

- [Listing, exporting and broadcasting](key-listing.md)
- [Search attributes](search-attributes.md)
- [Erasure](erasure.md)
- [Repeating erasures after a restore](repeated-erasures.md)
- [Expiry of idle keys](idle-expiry.md)

## Speed

- [Baseline](baseline.md)
- [The benchmark's load generator](benchmark-generator.md)
- [The fleet workload](fleet.md)
- [Figures of earlier versions](earlier-figures.md)
- [Tuning the main job](performance-tuning.md)
- [The leader's path](leader-path.md)
- [Where the time of the main job goes](time-breakdown.md)
- [The throughput of one key](hot-key-throughput.md)
- [Workloads that the engine was not tuned for](other-workloads.md)
- [What the correctness fixes cost](cost-of-fixes.md)
- [Cheaper nodes at low and at full load](speed-round.md)
- [Sixty nodes after the work on packets and rounds](sixty-nodes.md)
- [The JIT compiler after a start, and after a bulk load](jit-options.md)

## Testing and audits

- [Audits](audit.md)
- [Audit of the archive, `restore` and `recover`](audit-archive.md)
- [Audit of calls and commands](audit-calls.md)
- [An independent attempt on the fixes of Kafka, clocks and store repair](audit-phase-1-fixes.md)
- [The independent check of the redesigns](audit-redesigns.md)
- [The independent check of splits, key sets and deployments](audit-phase-3.md)
- [The independent check of the release](audit-phase-4.md)
- [Independent test of values, positions and consumer handovers](audit-values.md)
- [Bugs found](bugs.md)
- [Checking the promises on real processes](chaos-testing.md)
- [Verdicts that do not depend on speed](ci-verdicts.md)
- [Bounds and application code in the engine](engine-review.md)
- [Failing seeds after the last fixes](final-simulation.md)
- [The poison scenario and the memory check](poison-scenario.md)
- [Reproductions that format 4 made inapplicable](ported-reproductions.md)
- [Whole-cluster simulation](simulation.md)
- [Auditing rows in the simulator](row-audit.md)
- [Simulating erasures, broadcasts, expiry, listings and purges](lifecycle-simulation.md)
- [The fixed sleeps and repeated requests in tests](fixed-sleeps.md)
- [Review of the changed tests](test-review.md)
