# Bugs found

Bugs of the product, by the method that found them, and then a review of the changes to the tests.

## Simulation

| symptom | found by | root cause | fix |
| --- | --- | --- | --- |
| Timers fired 5 to 7.4 s late behind a congested log | `TimersTimely`, 5 of about 10,000 seeds at `6d73e7a9`; `WorkSharesTest` | Turns were counted only in steps, so at 55 steps/s a cycle took 5 s | A turn also ends after 250 ms. That corrects four of those seeds; see [open failures](#open-failures) |
| A wiped replica never became a voter | `RecoveryTest` | A restarted peer took its durable position for 0, so its responses waited for an fsync that an idle log never performs | It starts from the storage's position |
| No leader after a disk loss during a learner's promotion | `RaftSimulationTest`, 3 of about 7,000 seeds | The learner had the newest log, refused its vote, and never campaigned | A non-voter that refuses a candidate for its log campaigns |
| A crash while replacing a corrupt log deleted the damaged files | `LogConditionTest` | Damaged files without a new manifest counted as a second corruption | The new log is created as corrupt, and nothing is set aside |
| Every anonymous producer was refused as expired | `NoFatalError`, a third of the seeds | The client used epoch 1, and the partition read an epoch as a time | Epochs are counters |
| A restored peer blocked a partition for good | `Progress`, 4 of 200 seeds | Its backup remembered a rollback from which another node had since recovered | A recovering node numbers its boot above all that peers report |
| A restored backup sent an intact peer into recovery, and a partition lost its quorum | `Progress`, seeds 1044527 and 1099884 | The backup held a position from before that peer's own disk loss. No node had reported it during the peer's recovery, so the peer had not renumbered its boot | A node discards the peer positions in a copied log |
| Two of a partition's replicas were wiped at once (a bug of the simulator) | `Progress`, seed 1014597 | A wiped node counted as recovered under an outdated placement that gave it no replica, so the next fault exceeded the fault model | It counts as damaged until its placement is as new as before |
| A dead node was never replaced | `ClusterMembershipTest` | Moves that waited for it filled the limit of concurrent moves, which their redirection needed too | Redirections are exempt |
| A node stopped with a `NullPointerException` during a move | `NoFatalError`, seeds 1032008 and 1088414 | A learner that led to unblock an election looked up its own replicator, to decide on its promotion | A leader that is no voter takes no step of a move |
| A client that watched previews failed with "link has no connection" | `NoFatalError`, seeds 1030238, 1031353 and 1035569 | A node's handshake reported its own removal, which stopped the link before the watches were renewed on it | Only a link that is still ready is announced |
| A leader's log grew for up to two minutes after a move | `BoundedLog`, seed 1011821 | A follower was moved away between its snapshot and its catch-up. Closing its sender ended only a transfer, so the sender still retained the log | The senders of removed replicas are dropped |
| A partition stayed leaderless for good after a move | `Progress`, seeds 3040776 and 3080499 | A new replica reported the end of its recovery before that was durable. It was promoted, restarted as recovering, and its vote was needed | It reports recovery until the write is durable |

## Real processes and the real store

| symptom | found by | root cause | fix |
| --- | --- | --- | --- |
| One wrong clock set 265 timers five minutes late | `clock`, seed 1 | A stall of 500 ms expired a correct peer's sample, so the stored upper bound was the wrong clock | Expired samples count for the upper bound for 10 s |
| A timer's handler saw `now()` 1 ms before the due time | `random`, seed 103 | The timer clock and the invocation read the majority's bounds separately | Reading the timer clock advances the partition's time |
| 2 million overdue timers took 104 s | `timer-storm`, seed 11 | A payload above 64 bytes moved a key's only timer into two rows, with reads and a seek per firing | A key's inline timers share 1 KiB. The next run took 27 s, but on other cores |
| A hot key fell to 12 to 290 events/s for 11 s on busy cores | `random`, seed 22 | Waits for state counted as blocking handlers, which isolated the key ([scheduling](handler-scheduling.md)) | They no longer count |
| Leaders moved every 10 s | the nodes' logs | The balancer acted on one sample, and so followed warm-up, timer storms and stalls | An imbalance must last a minute ([placement](placement.md)) |
| One node that was low on disk space stopped all input | listed as open after the chaos runs | Its partitions refused input, and it kept leading them | It reports as lagging, and hands over |
| `NotYetConnectedException` about once per run | the logs; then 41 of 100 rounds of a loop | A new socket reused a descriptor during Netty's dispatch, and got the old one's event | Sockets open in a task |
| The first partition that a restarted node led stalled for up to 750 ms | `rolling-restart`, seed 701 | A follower loads none of the leader's code | A node warms up at its start ([handover](handover.md)) |
| A service's return delayed all other keys by up to 586 ms | `service-outage`, seed 701 | Its backlog drained until the CPUs saturated | The drain follows the commit latency ([pacing](backlog-pacing.md)) |
| After almost every planned handover, the old leader replayed its log from the checkpoint | reading the code, for `rolling-restart` | Proposals between the worker and Raft were dropped, which invalidated its rows | The transfer waits for them ([handover](handover.md)) |
| Obsolete files stayed after compaction | a store test, 23 of 25 runs | RocksDB does not search for them when an overlapping ingestion ends | Each checkpoint triggers the search |
| Pipelined HTTP events of a key ran out of order, although all answered 200 | `BenchCommandTest` on saturated cores | The benchmark relied on an order that concurrent events do not have, probably across a change of leader ([HTTP](http-api.md)) | The manual says so, and the test waits for each key's response. The server is unchanged |
| A pipelined batch got status 503, which means "not applied", although its outcome was unknown | `interfaces`, seed 9021 | After a fenced attempt, its retry joined a batch that was then refused, and kept that refusal's status | It gets 504 |
| An acknowledged input was lost | simulator seed 7,116,132 | A corrupt last batch opened as a torn tail, while the only peer that knew of it was down | [A parity block](write-ahead-log.md#torn-tail-or-corruption) repairs it |
| A former leader kept its log for two more minutes | simulator seed 7,163,205 | A snapshot transfer began after the resignation had dropped the senders, and waited for progress that only a leader sees | A replica that has resigned starts no transfer |
| Partitions stalled for up to 377 ms before new nodes joined | `rebalance`, seeds 7201 and 7203 | The new JVMs touched their heaps on all shared cores | [Four threads](handover.md#a-node-that-starts-beside-others) each |
| 27 inputs overtook timers that were due after a recovery | `disk`, seed 2202 | A high input rate extended the grace period | The rate only delays a large drain ([timers after an outage](timer-storm.md)) |
| Calls without an attempt expired early and paused their keys | `random`, seed 7104 | With one clock 15 s behind and one replica down, the lower bound gave deadlines in the past | The leader that created such a call commits a new deadline. Attempted and inherited calls can still expire early ([call intents](call-intents.md#deadlines-under-uncertain-clocks)) |
| The harness's HTTP subscriber hung after a power loss | `external`, seed 7120 | Probably `HttpRequest.timeout`, which does not cover the response body: reproduced on a mock server, but the run has no thread dump | The harness times out the whole exchange. The product is unchanged |
| An HTTP subscriber fell millions of emits behind | `interfaces`, seed 7202 | The node and the harness each built a JSON tree of every page ([details](chaos-testing.md#the-interfaces-scenario-at-50000-eventss)) | The node validates and copies each payload, and the harness decodes a page once |
| After a failed fsync, a node could not start: a table file was missing | `disk --short`, in CI | If its manifest's fsync fails, RocksDB deletes the file that it was ingesting, though the manifest names it. With a limit on open files it checks only 16 files on opening, so the store did not count as corrupt either | After a failed ingestion, the store opens at its last complete checkpoint. Opening checks every file. Failing the second of an ingestion's two manifest syncs reproduces the error, and no longer does with the fix |
| After an outage, overdue timers fired 1 s after the recovery, before the inputs that were being resent | `timer-storm`, seeds 8202 and 8204, on a build that handed partitions over early | A leader ended while it still replayed its log. Its followers had seen a leader, so its successor took the outage for 1 s | A leader counts once it has committed a command, and commits its grace period at once |
| Live input waited for seconds during a timer storm | `timer-storm`, seed 8201 | Preloading in random key order took the CPU that the resend needed, and a partition that had caught up started its storm before the others had | Preloading in key order; a resend counts until its deadline ([timers after an outage](timer-storm.md#what-the-resend-competed-with)) |

## Reading the code

The last row has no failing test. Each of the others failed one first ([method](engine-review.md)).

| symptom | root cause | fix |
| --- | --- | --- |
| An event was applied twice after three days in a paused key's inbox | Its idempotency key expired with the day of its admission | The window starts at the outcome |
| A handler's exception stopped every replica | Its `toString()` and the logging of its causes ran unguarded | Both are guarded |
| `cancel("\uD800")` corrupted a key and stopped every replica | Only `set` validated names, so the rows of timer `?` were deleted | Every use validates |
| A null response or an endless idempotency window stopped the node | Engine threads used the application's values unchecked | Null is an ambiguous attempt; conversions saturate |
| Closing a node hung | A stack overflow in a state read leaked the store's lock | A handler overflows before it enters shared code |
| 40 replies of 1 MiB were resent forever | One frame held all replies of a batch | Past 8 MiB they follow as late outcomes |
| 200 pipelined reads of 1 MiB closed the connection | Only requests were counted | 32 MiB of unsent responses per partition |
| 40 timed-out runs made an entry of 10.5 MB; a larger one is fatal | One tick paused up to 1,024 keys | It stops when the entry is full |
| A whole map, 6 million inputs or a 32 MiB producer name could be loaded | No limit but the frame's | 16 MiB, 131,072 inputs, 512 bytes |
| At a rate limit, none of 100 calls of overdue timers was sent | Live calls had strict priority | The backlog gets every fourth turn |
| 300 failing keys delayed another key's call by 15.4 s | First attempts queued behind their probes | After three attempts a call joins the backlog; the delay is under 0.2 s |
| A leader with free disk space filled both followers | Only its own disk was checked | Input needs a majority with space |
| An acknowledgement could rely on a write that the peer never heard of | The log position stood at the start of its frame | See [disk loss](disk-loss.md) |

## Audit

[The audit](audit.md) has the method. The double debit, the coercions and the lost fields and zones were
observed. The others were found by reading, and their tests were written with the fix. The cursor
topic's test has one broker, so it checks only that the requested replication factor reaches Kafka.

| symptom | root cause | fix |
| --- | --- | --- |
| A payer was debited twice, under two ids | An uncaught refusal of a later call dead-lettered the invocation, whose state would have recorded the debit | The key pauses |
| An amount of 12.5 was processed as 12, and null as 0 | Jackson's coercions | They are off |
| State silently lost private fields and time zones, and a derived property made it undecodable | State was written from getters, like a message | It is written from fields |
| A `LinkedHashMap` in state lost its order at each write | Every map was sorted, to make the bytes stable | Only maps without an order are |
| A service that follows the Idempotency-Key draft would refuse every call | The id was sent without the quotes that the draft requires | It is quoted; `CallIdHeader` serves other conventions |
| A slow name server would stall a node's Raft groups and connections | Netty resolves an unresolved address on the event loop, with the JDK's blocking call | Names are resolved on other threads |
| The runbook's remedy for a full backlog freed nothing if the subscription was the output's only one, and the emits of repaired dead letters stayed forever | An output without a subscription keeps everything, and no command could release it | `dockslip output discard`; the manual is corrected |
| A Kafka sink's cursor could be lost while its records survived, which repeats emits | The cursor topic had the broker's default of one replica | It has as many as the sink's topic |
| The idempotency keys `"\141"` and `"a"` were duplicates, and an unclosed quote was part of the key | A quoted header was unescaped as a Java literal | Anything but an RFC 8941 string gets 400 |
| A power loss after `dockslip init` could lose the authority's key (no test) | Its files were synced, but not their directories | Both are |
| An event in Latin-1 was processed with replaced characters | `Codec.utf8()` used the lenient methods of `String` | It fails, so the event becomes a dead letter |
| A cluster that was wiped and founded again from the same files repeated its call ids | They derived from the configured cluster id alone | They also derive from the time of the partition's first invocation |
| A cursor from an earlier cluster skipped emits | Nothing tied a stored cursor to the stream's history | A cursor carries [a history id](cursor-identity.md). The first fix, a limit on a subscription's first fetch, was partial |
| After a forced recovery, an acknowledgement could release unread emits, and a failover could refuse a valid cursor | Only fetches checked the limit, and emits left before its removal had committed. Neither has a test of that case | Acknowledgements check it, and those emits wait for the commit. History ids have since replaced the limit |
| Most resent inputs arrived too late to cancel their timers | The grace period ended after 1 s, or with a change of leader | See [timers after an outage](timer-storm.md) |

## Review of the last fixes

Each was found by reading, and reproduced by a test before its fix.

| symptom | root cause | fix |
| --- | --- | --- |
| `key retry-all` resumed a key that an operator had paused | The pause was recognized by the key's error, which an earlier or later failure replaced | A flag in the key's row. The first fix kept the text as a prefix, which an exception's `toString()` could imitate |
| A delayed or repeated `pause` or `retry` undid a later command | Commands were unconditional | They are [conditional on the key's last command](audit.md#delayed-commands). The tests came with the fix, and fail without it |
| A delayed `subscription delete` removed a subscription that had been created again, with its cursor | The same | It is conditional on the subscription's epoch; tested likewise |
| A postponed timer that was due after a recovery fired 7.4 s late | Its old hint was overdue, and waited with a storm of 33,000 others | Preloading moves such hints. Those that it does not reach still wait, as the guarantees say |
| In virtual time, a storm that started at 4 s paused twice and ended after 20.9 s | Its own firings counted as a resend, and its minimum rate ignored the pauses | The firings are excluded, and an interrupted drain gets a new minimum rate |

## Default codecs

The simulator missed these because its application had codecs of its own, and all its nodes share one JVM.
It now uses the defaults. [Exact values](exact-values.md) has the design.

| symptom | root cause | fix | test |
| --- | --- | --- | --- |
| -500 came back as 0, `[x]` as `[x, x]`, and a package-private field as 0 | Jackson prefers accessors to fields, and outside state saw only public ones | `FieldIntrospector` | `ExactValuesTest` |
| Subclasses, comparators and the classes in an `Object` were lost; some values committed and could not be decoded | Nothing related what was written to what would be read | `TypeAnalysis`, else `ValueComparison` | `ExactnessPropertyTest`, `DefaultCodecTest` |
| A sealed interface committed `{}` | The root was written as its declared type, without a type id | An implicit `@type` | `ExactValuesTest` |
| An untyped decimal was rounded | Jackson reads every untyped fraction as a double | `UntypedNumbers` | `ExactValuesTest` |
| The keys 1.5 and 1.50 merged | Maps were sorted by copying them into a `TreeMap` | Sort a list of the entries | `ExactValuesTest` |
| The map of a `@JsonAnyGetter` was written twice; never released | Jackson makes that getter a property, and `FieldIntrospector` replaced it with the field of its name | Such a getter is kept | `ExactValuesTest` |
| A deterministic handler paused after a failover | Incomparable elements were written, and all sets decoded, in hash order, and an enum's hash is its identity | `CanonicalOrder`, `DecodedContainers`; `Format1Requests` for open calls | `ExactValuesClusterTest`, `StableOrderTest`, `DefaultCodecTest` |
| HTTP could not read a migrated map (found by reading) | The route declared the map as version 1 | `readEncodedMapPage` | `DefaultCodecTest` |
| `Codec.json` threw on Java 17 | Blackbird 3.3 refuses to register there | Register it from Java 25 on | none: CI has one JDK |

## Contexts, journals and disk space

| symptom | root cause | fix | test |
| --- | --- | --- | --- |
| A parallel stream of emits lost some, and corrupted a list that the leader then read | The Javadoc confined the context to one thread, and nothing checked it. The simulator runs one handler thread at a time | `RunGuard` knows its thread. Any other thread fails the run before it touches anything, also through views, ids and random numbers. The key pauses: a retry could succeed by chance, in another order | `ContextThreadTest` |
| A page token read the journal of a deleted key | A token names a log entry, and the scan never compared it with the key's row | The row stores the index of its first record, and a record without a predecessor hides the older ones of its entry | `JournalScanTest` |

## Restores and peers

| symptom | root cause | fix | test |
| --- | --- | --- | --- |
| After a restore of all directories, a service saw an old call id with a new request | `trust-data-directory` took the operator's word, and only cleared the recovery marks. The simulator restored minorities alone | It starts a recovery id, from the clock | `RestoredBackupTest`, `RestoreTest` |
| Two trusted old copies could outvote a newer replica (found by reading) | An election needs only a quorum, which no longer holds every committed entry | `NewestLogPoll` | `RestoreTest.newestCopyWinsEvenIfItsNodeStartsLast` |
| A forced recovery reused producer epochs, contrary to the docs (found by reading) | Only consumer epochs had a range | Both start at the recovery's range | `RestoreTest` |
| `chmod -R` halted a cluster, and `status` gave no reason | The fingerprint was a change time, and the cause was logged once and then forgotten | Creation times and a link; the cause is stored and reported | `WriteAheadLogFileTest`, `RestoreTest` |
| A peer whose first address was dead stayed unreachable, and a new address took 30 s | `InetAddress.getByName`, and the JVM's default cache | `HostConnector`, and a cache of 1 s | `NameResolutionTest` |
| A paused node resumed after its id was reused, and inputs once waited 70 s | Both processes kept the id. In 24 simulated runs the placement changed 39 to 143 times in 80 s, with the member's address. The longest wait there was 138 ms, so the 70 s are not reproduced | The placement lists replaced addresses, and `NodeIdFence` stops such a node: at most 8 versions, and 6 ms. See [node id reuse](node-id-reuse.md) | `NodeIdReuseTest` |
| The replacement of a founder never received a partition | The other founders' files override its reported address | An override at a replaced address is ignored | `NodeIdReuseTest` |

## Open calls and operator tools

| symptom | root cause | fix | test |
| --- | --- | --- | --- |
| The timer lag was 0 while a due timer waited behind a call or a pause | A busy key had no hint, and the lag was read from the hints. No checker compared the metric with the timers | A stored index of [blocked timers](open-calls.md) | `TimerLagTest` |
| A failing or oversized call showed no error, and could not be resolved for 21.6 hours | Attempts existed only on the event loop, and only the deadline ended them | Calls are listed with their attempts, and can be stopped. Handlers can bound their wait | `OpenCallTest`, `BoundedWaitTest` |
| A removed output's emits and a removed key type's keys could not be deleted | Commands were checked against the current application, and a removed output exists only on the partitions that used it | [Paged purges](purges.md) | `PurgeTest` |
| After a failed `cluster up`, commands with its `--data-directory` changed another cluster | The directory supplied only addresses, and that cluster had the ports | The cluster id must match too | `ClusterCommandsTest.directoryDoesNotSelectAnotherClusterOnItsPorts` |
| A double click on Retry resumed another key | The first click's outcome moved the rows under the pointer | The outcome moves nothing, and a button must have been pointed at | `ConsoleTest.repeatedClickOnRetryResumesNoOtherKey` |
| The console said Healthy while input was refused | The partition's status did not carry the admission check's result | It does, from the same method | `ConsoleTest.overviewIsNotHealthyWhileAPartitionRefusesInput` |

## Set-up, Kafka and slow clients

| symptom | root cause | fix | test |
| --- | --- | --- | --- |
| With `LC_ALL=C`, a command read another key | The JVM decodes arguments by the locale, and replaces what it cannot decode | [UTF-8 in every locale](text-encoding.md) | `LocaleTest` |
| A sink could spread a key over partitions | Only the properties that the connector sets were reserved | [Plug-ins on the record's path are refused](kafka-connectors.md) | `ConnectorConfigurationTest` |
| The cursor topic was less durable than the output | It took the broker's defaults, and an existing one was not compared | Its settings are raised at each start | `TransactionWriterTest` |
| A record of 1.2 MB stopped a source | The dead-letter topic's default limit equals that of an event | Fragments | `KafkaSourceTest` |
| `config.providers` was refused | Names and values were validated before Kafka had resolved them | They are validated afterwards | `KafkaSourceTest` |
| Stalled clients exhausted direct memory, or blocked HTTP for a minute | Bounds per connection, and a budget that nothing reclaimed | [Node-wide budgets](client-memory.md) | `StalledClientTest` |
| A burst of large reads exhausted the heap with 240 partitions | The bound was per partition | `MemoryBudgets`, and 32 journal reads per node | `MemoryBudgetsTest`, `LogScannerTest` |
| A full pipe on standard error stopped a node | Each thread wrote its own lines | [A bounded queue](logging.md) | `AsyncStandardErrorTest` |
| A `noexec` data volume crashed the node | RocksDB was unpacked there | [It is unpacked at build time](native-libraries.md) | `bin/test-tutorial` |
| Strict TLS clients saw a truncated response | `shutdownOutput` bypasses the TLS handler, as does the end of the event loop | `close_notify` comes first | `SecuredClusterTest` |
| `bootstrap` failed in the systemd instructions | `StateDirectory` exists only after the first start | The instructions create it | none |

## Outside calls

The simulated services answered a duplicate like its original and all deduplicated, and HTTP is not simulated.
Now they refuse a duplicate in progress, and one is at-most-once. See [call outcomes](call-outcomes.md).

| symptom | root cause | fix | test |
| --- | --- | --- | --- |
| A handler saw a refusal, and the charge completed | Each answer was classified without the call's earlier attempts | A refusal waits for `maxProcessingTime` after an unknown attempt | `CallRefusalTest` |
| A truncated body was final | Netty ends a close-delimited body like any other, and its aggregator adds a length | Such a body must prove its end | `HttpResponseTest` |
| Gzip and Latin-1 bodies committed as garbage | The headers were ignored, and text was decoded leniently | Strict decoding by the headers | `HttpResponseTest`, `CallResultTest` |
| A rolling restart sent second texts | A leader resigned with attempts in flight, and dropped their answers | `CallDrain`, `GracefulShutdown` | `CallHandoverTest`, `CallRestartTest` |
| A huge timeout stopped two nodes. A huge `limits.queued-input` refused requests | Only the configuration file's durations had an upper bound, and a sum overflowed | The settings' constructors check ranges | `ExtremeValueTest` |
| Failing calls slowed or blocked healthy ones | They shared one concurrency limit and one window | [Separate limits](failing-calls.md) | `FailingCallsTest` |
| Retries stayed on a dead address | Only the first address was used, names were cached for 30 s, and busy connections never expired | `HttpConnectionPool` | `ThreadedServiceTransportTest` |

`ThreadedServiceTransportTest` had required a close-delimited text to be accepted, which was the bug; that case now has a length.

## Applications and their threads

| symptom | test | root cause | fix |
| --- | --- | --- | --- |
| An open invocation was dead-lettered after a deployment, with its call made | `VersionIsolationTest`, `RollingDeploymentTest` | All versions ran with the newest one's context class loader | Every callback sets its own ([isolation](application-isolation.md)) |
| An application's Netty lost to the server's | `VersionIsolationTest` | The server's class loader was the parent | The parent has only the API's classes |
| A generated project did not start with Spring Boot, and the error hid the cause | `ApplicationSourceTest`; Boot itself was run once, outside the tests | Shading dropped files with equal names, and only the outermost exception was printed | Libraries stay separate jars, and every cause is printed |
| `cluster up --app DIRECTORY` was refused | `ClusterCommandsTest` | The command had its own check for a regular file | It uses the node's check |
| An input that filled the heap or exited killed each leader in turn | `ContainmentTest`, `QuarantineTest` | Nothing could stop a run, and nothing recorded that it had started | [Containment](containment.md) |
| A paused node ran out of memory two minutes later | `ThreadedWorkerSchedulerTest`, `SchedulerStressTest` | A replacement worker retained its slow run, and so the rows of an ended term | It drops the run, and a term's end drops the rows |
| Four blocked runs of a CPU-heavy key type stopped its other keys | `ThreadedWorkerSchedulerTest` | Only CPU time freed a slot of their pool | Blocking frees it too |
| 1,024 timed-out runs that ignored their interrupt stopped every slow key | `ThreadedWorkerSchedulerTest` | Abandoned runs kept their slots | Abandonment frees them |

## Bounds

[Entries](entry-bounds.md) and [one key's backlog](key-backlogs.md) have the designs.

| symptom | test | root cause | fix |
| --- | --- | --- | --- |
| Two nodes stopped when a producer's settled position jumped | `EntrySizeTest` | One request deleted all settled results | Pages, with a stored position |
| The same when 300 detached runs ended together | `EntrySizeTest` | Open stream blocks did not count toward the entry | Deferred writes reserve their bytes |
| Expired producers accumulated | `EntrySizeTest` | One page was scanned a minute | The scan continues while it finds any |
| A checkpoint took 11 s after a large prefix was deleted | `RocksDbStateStoreTest` | A tombstone per row | A range tombstone |
| A paused key blocked its producer | `KeyIsolationTest` | Accepted inputs kept their buffer until the timeout | They complete early above half of it |
| One inbox or message loop closed its partition | `KeyIsolationTest` | There was no bound per key | Full inboxes refuse; senders are throttled and paused |
| That refusal blamed a subscription | `KeyIsolationTest` | It always named the largest lag | The backlog is counted by table |
| Memory limits grew with the partition count | `MemoryBudgetsTest`, `LimitTest` | Constants per partition | Budgets per node |
| Outcomes took 10 s with many producers | the simulator's `Progress`; `LimitTest` | Eviction from the cache lost a producer's session | Producers with waiting inputs are kept |
| An input overtook a refused one unnoticed; never released | the simulator's `InputsInOrder`; `KeyIsolationTest` | Batches are pipelined past a refusal | A batch states which answers its sender had |

## Memory and versions

| symptom | root cause | fix | test |
| --- | --- | --- | --- |
| A node with a heap of 256 MiB died after 660,000 tiny keys | Each slab of a `RowArena` was four times the previous one, and its unused end was not counted, so rows could take almost four times their budget | A new slab is at most an eighth of the used bytes | `RowArenaTest` |
| A released client's `submit` failed with "value 5856019035 is not a non-negative int" | Messages gained fields without a new protocol version | Version 2, and a refusal that an old client can read | `FrameCodecTest` |

## Review of storage format 2

| symptom | root cause | fix | test |
| --- | --- | --- | --- |
| After 6,000 one-byte changes of three 900 KB values, a node with 512 MiB of heap could not restart | A load read a row once per patch, and held every copy | It reads each row once, and retains only what the cache can keep | `RowCacheTest.loadReadsARepeatedKeyOnce`, `loadHoldsNoMoreValuesThanTheCacheCanKeep` |
| Such changes caused no checkpoint, so a restart repeated all of them | Only dirty bytes and the log's size counted, and a patch adds little to either | The bytes that reads and writes copy count too | `ReplicatedRowsTest` |
| A snapshot that was opened between a failed checkpoint and the node's exit had newer rows than its checkpoint. Its receiver would apply patches twice | The index changes before the checkpoint commits | The store refuses snapshots and checkpoints until it is reopened | `PointRowStoreTest.failedCheckpointLeaksIntoNoSnapshotOrLaterCheckpoint` |
| Listing and reading 100,000 of a million keys took 11.0 s of the partition's thread | The listing was in hash order, so its keys formed one probe sequence in the cache | Stripes of hashes are listed in bit-reversed order: 0.9 s | `RowCacheTest.firstPageOfAListingSpreadsOverAllHashes` |
| After an upgrade, `replay` reported a difference for an unchanged handler | A record lists every write of an overflow timer, and format 2 has fewer such timers | A replay compares only effective timer changes | `TimerReplayTest` |
| The journal showed a timer as cancelled that was still set | It had left the main row and returned within one invocation | The main row decides | `TimerReplayTest` |
| Each retry of a journal page undid all newer records again | The first attempt consumed the cached history | The history stays cached, also at the page's start | `JournalScanTest.retriedPageRequestDoesNotUndoTheNewerRecordsAgain` |
| A closed store kept a descriptor per segment, so deleting a corrupt one would not free their space | `Database.close` omitted the segments | It closes them | `PointRowStoreTest.closedStoreHasNoOpenSegment` |
| On a low disk, any entry had all ordered rows rewritten, every 5 s | The compaction was unconditional | It needs a deletion since the last one | `PointRowStoreTest.reclamationRewritesNoTableFileUnlessRowsWereDeleted` |

Three costs remain. A page token whose history is not cached undoes every newer record of its key. A
low disk whose partitions keep deleting ordered rows is still compacted every 5 s. The hash seed
derives from the cluster id, which clients know, so a client could choose keys that collide.

The review also ran these checks:

- **Upgrade.** Three nodes of `c7b7acf` wrote 416 records, with values of 100 B, 1 KB and 10 KB, up to 70
  timers, and deletions. The journals were identical after the upgrade. After 992 further events and a
  restart, state and journals matched a model, and `replay` matched every record.
- **Simulator.** 300 instrumented seeds wrote 69,214 patches of values with their own rows and 3,068 overflow
  timers. They finished 69,989 loads with rows, and discarded 2,144 outdated ones. Each of the 703,496 patches
  had the stored row as its base. No seed read a journal; `SerialKeyHistory` now compares journals with its model.
- **Size, of the store alone.** One partition of 20 million rows of 300 bytes, after 12 million overwrites, had 304
  segments of 9.1 GiB together. It opened in 2.5 s from the page cache, with 389 MiB of heap. 240 partitions of 8,000
  rows had 1,457 segments and 3,494 descriptors, and opened in 0.4 s.

## Open failures

These reproduced at `2e1ca19c`. Both suspicions were confirmed and fixed later, as [K1](bugs/K1-timers-behind-input.md) and
[K2](bugs/K2-false-handler-timeout.md).

| symptom | seeds | evidence |
| --- | --- | --- |
| `TimersTimely`: up to 8.1 s late | 14307395, 14311421, 14311594 | All have `maxBufferBytes` of 16 KiB and links of 30 ms, and run 35 to 80 handlers/s against a backlog. Suspected: `Leader.beginRound` holds all timers behind the oldest queued input of any key |
| `Progress`: a producer lacks outcomes after 5 minutes | 14312081, 14313585 | Both have a `maxDetailBytes` of 64, and the cluster is idle. Each query returns one or two replies and `ACCEPTED` for the rest, and `PartitionSender` asks again only after 10 s. The answer is cut at `maxDetailBytes`. Fixed: a query that completes an input is repeated at once (`InputLedgerTest`), and both seeds pass |

After that fix, seeds 14401090 and 14402689 fail `FailuresHaveCause`, with a handler timeout of 50 ms.
Suspected: a run has returned, and times out while its result waits in the mailbox.

## Review of changes to the tests

The reviewing model wrote none of the changes. The corrections of `HealthMonitor`, of a fault's duration and of `TcpProxy`, and those of the rows from `FailuresHaveCause` to `LimitTest`, are the review's own.

| change | verdict |
| --- | --- |
| `HealthMonitor` allows one handover to the preferred leader | As strict, except for that planned handover. It needs exactly one new term, from another node to the preferred one, so a failed or second election still fails |
| `HealthMonitor` restarts at each placement change | **Too lax.** Any change excused elections in every partition. Now only a change of a partition's own assignment does. An oscillating balancer would still pass; `ControllerTest` covers that |
| The recorder's clock takes the best of 100 samples | As strict. No sample can exceed the true offset, so the recorder never leads the wall clock, and an early timer cannot look punctual |
| The recorder uses ZGC | As strict. The nodes keep G1 and the limits are unchanged. A receipt is recorded sooner, which tightens `TIMER_NEVER_EARLY` |
| A fault lasts until its backlog is gone | **Too lax.** It suspended `TIMER_DEADLINE` and part of `TIMER_ORDER` for up to 90 s, so a slow recovery excused its own late timers. A fault again ends 5 s after its removal. During the catch-up, only the receipt's delay is excused, and the invocation's time must meet the deadline |
| Resident memory is limited to the heap plus 1 GiB | As strict for native memory. The limit rose from 4 to 5 GiB with the default heap, which is pre-touched. The figure therefore says nothing about heap use, of which the scenario checks only that the nodes survive |
| `DataLossFaults` counts a wiped node as damaged while its placement is outdated | As strict. The next wipe would have destroyed a majority, which the fault model excludes, and no checker changed. Seeds 7,700,000 to 7,700,399 inject the same 369 faults with and without the change. Such a node can report that it is ready, which the runbook now says |
| The two tests of leader balancing run for 75 and 80 s instead of 60 and 30 | As strict for today's behaviour. The balancer now needs an imbalance of a minute, on purpose and as documented, and nothing requires it to be faster. The assertions are unchanged, the slack shrank, and three new tests forbid needless moves |
| `BenchCommandTest` passed `--no-pipelining` | **Too lax.** The test had found that `bin/bench --interface http` could reorder a key, and the option hid that default from it. The option is gone: an event names its predecessor, and a further test adds refusals and a kill |
| `random` stops its extra load before it waits for the backlog | As strict. The load still covers the node's fault and recovery. Catching up under continued overload is not promised |
| `rebalance` waits 1 s between the drain and the kill | As strict. A stall starts at the last acknowledgement, so the kill's failover had counted for the drain. The intervals and limits are unchanged |
| Timers wait up to 10 s after an outage, and `CallTest` sets the former 1 s | The test is as strict. The default was **wrong**: a timer that was due 1 s after the recovery fired 9 s late on an idle, healthy cluster. The checker stayed, and the wait now exceeds 4 s only while a backlog arrives. `TimerTest`'s slow resend follows that limit |
| `ResendDetectorTest` replaces `GracePeriodTest` | As strict. Four of five values are unchanged, the grace period no longer depends on the rate, and no checker changed |
| `RefoundedClusterTest` replaces a case of `InvalidRequestTest` | Stricter. It founds a real cluster again, and lets another consumer fetch first |
| Two cases of `ControllerTest` run for 85 s instead of 75 | As strict. A node now receives one partition per sample, on purpose, and the cases require the same leaders |
| `HttpCluster` times out the whole exchange | As strict for every answer that arrives: the timeouts, random draws and checkers are unchanged. A body that never ends now counts as no answer, as missing headers always did, so a healthy node that stalled within a body would be retried instead of hanging the run |
| `OutputConsumerTest` limits a batch to one byte; `ProposalBatcherTest` pads its commands | As strict. Each keeps its old case at the new threshold, and has a new case for the other side |
| The recorder packs subscribed receipts outside its heap | As strict. Every field of a receipt is stored, in the format that the Java consumer's receipts already had, and no checker changed. `HttpContractTest` needs a complete receipt for that, and expects the same report |
| `TcpProxy` forwards through channels, on platform threads between peers | The gates and faults are unchanged, but it was **wrong** on virtual threads, which `chaos node` uses. There a blocking `SocketChannel.write` can be partial, and the proxy dropped the rest. Consumers stopped at the malformed frames, which failed the power-loss runs of seeds 8120 and 8121. It now writes in a loop, and both pass. `TcpProxyTest` fails without the loop |
| `HttpSubscriber` decodes pages without a JSON tree | As strict. It records the same receipts with the same random draws, and still requires `emits`, `value` and `cursor`. It now also decodes the pages that it discards |
| The chaos operator accepts an unwrapped conflict | As strict. Only `CONFLICT` is classified, by the same message, and any other failure still ends the run |
| `RowCacheTest` drops its rows with a checkpoint that is not kept | As strict for today's behaviour. The old assertion described the replacement of a full cache, which is gone. `CleanRowCacheTest` checks the limit, the order of eviction and the remaining values |
| The test of staggered compactions is removed | Its subject is gone, and `compactionMergesCheckpoints` still bounds the files. The rate limit that replaced the staggering has no test; only benchmarks would show its loss |
| Half of `RowCacheModel`'s values are empty | As strict. It compares with the same model, and now reaches the read-ahead of index rows |
| `ResendDetectorTest` and `OverdueTimersTest` expect a storm to wait 8 s after a short resend, instead of 7 and 5 s | As strict for today's behaviour, which is documented. The values are still exact, the drain's duration now has a bound, and `timer-storm` keeps its limits. `newLeadersKeepTheDeadline` fails both if a new leader extends the deadline and if it forgets the resend. No case covered a resend that interrupts a drain; the added one is the review's own. Preloading in key order has no test; only `timer-storm` would show its loss |
| `LeaderTest`'s host moves to `LeaderFixture`, and its case of serial journal reads to `JournalScanTest` | As strict. The assertions and the limit of 21 reads are unchanged, and the case uses an empty index of recent records, so it still depends on the skip pointers |
| `FailuresHaveCause` accepts a quarantine after lost leaders, a version conflict after a timeout, and a stopped call | **Too lax** in the first two. Any such quarantine passed, and one timeout excused every later conflict of its key. A quarantine now needs three earlier runs, or none for an undecodable event, and the timeout must be of the same invocation. A stop needs its operator's command |
| `BackpressureTest` fills the quota with many inboxes instead of one | The scenario is right, because one inbox now has its own limit, which `KeyIsolationTest` covers. **Too lax:** no test checked any longer that the refusal names the quota. That assertion is back |
| `ThreadedServiceTransportTest` expects `NotProcessed` and `Refused`, and frames a close-delimited body | As strict for the documented classes; `HttpResponseTest` has the unframed bodies. **Too lax** where it accepted any reason for an expired attempt, which must again be a timeout |
| `KeyDataTest` was unchanged when the inline limit fell from 2,048 to 384 bytes | **Too lax.** Only empty values were inline, and a cleared key's point rows went unchecked. It now uses the limit itself, and lists them |
| `TestRows.readAllRows` lists point rows through a cache | **Too lax.** The listing merges duplicates, which would hide a second live row of a key. The store's count must now match |
| `RocksDbStateStoreTest` damages ordered instead of point rows, and expects one more file per snapshot | The counts are as strict. **Too lax:** nothing covered a damaged point row that is found while it is copied. `PointRowStoreTest.collectionDoesNotCopyADamagedRow` does |
| `LimitTest`'s largest invocation preceded patches | **Too lax** for format 2. It now also clears values, of which its record holds 2 MiB |
| `CleanRowCacheTest` is removed; `RowCacheTest` and `RowCacheModel` use loads and two alternating tables | As strict. The class is gone, new cases check eviction and the limit, and the model now interleaves loads and listings with checkpoints |
| `Fixture` reads a snapshot of the store that a node would open; `DataFormatTest` enables calls | As strict. A store that was replaced as corrupt is empty, and fails the unchanged assertions. A trusted copy suspends calls on purpose |
| `JournalScanTest` goes through the leader, and proposes before it prefetches | As strict. The limits are unchanged, and the case of 21 reads runs no prefetch, so it still depends on the skip pointers |
| `EmitStreamTest` trims 600 blocks in two entries instead of three | As strict. The count is exact, and follows the page size |
| `CallResultsStable` accepts unknown outcomes and the late result of a dead letter's bounded call | As strict for the old calls: two idempotent services remain. It does not ask why an at-most-once outcome is unknown, which is left to `AtMostOnceCallTest` |
| The simulator draws limits, sparse partition ids, rollouts, recoveries and stops, uses the default codecs, and continues after an inbox's refusal | Stricter. Bursts and large values keep their share of a half, and large events go from 25% to 24% of the seeds. The refusal must name the key exactly, and `RefusedInputsNotApplied` checks it. The regression seeds now give other runs, so they may no longer reach their bugs |
| Two mutations follow renamed methods | `DIVERGENT_REPLAY_ACCEPTED` changed nothing for a while, which failed `MutationTest`, and is corrected. Every mutation is detected |
| `SimulatedNode` takes a predicate for the expected failure | As strict. Disk faults still excuse only an `IOException` of the current process |
| `RepairHandler` sets `maxProcessingTime` to zero; `overload` takes its heap size from a constant | As strict. Refusals are final at once, and the memory limit is 5 GiB, both as before |
| `ArchitectureTest` exempts `RunGuard` | As strict. A new rule allows it only `currentThread`, `equals` and `getName` |
| `HttpConnectionTest` pipelines writes instead of reads in two cases | As strict. The assertions are unchanged, and new cases cover the narrower window of reads |
| `FrameCodecTest` and `PeerProtocolTest` expect version 2; `MessageGenerator` creates valid placements | As strict. The bytes are still exact, and versions on both sides of the range are refused |
| `TransactionWriterTest` uses `CursorTopicSetup`; four tests build real jars; `NameResolutionTest` is renamed | As strict or stricter. Every assertion remains, and the jars now hold their classes |
| `bin/test` skips tests whose programs are missing | As strict in CI, which passes `--no-skip`. A local run names the missing programs |
| `FailuresHaveCause` accepts a stopped call after any stop on its key | **Too lax.** Stopping the wrong call of a key would have passed. The stop must now name that call's id. This correction and the next two are the review's own |
| `FailuresHaveCause` learns of handler timeouts from the operator's listings | **Wrong.** In seed 50546 at `867b8062`, a queued retry resumed the key as soon as it had paused, so no listing showed the timeout. The retry used the current version, as documented, and its conflict had no known cause. The scheduler now records each timeout, and a pause for a timeout needs one too, which is stricter |
| `CallResultsStable` accepts late results of bounded calls | As strict for committed ones: a result must reach `onCallResult` after a timeout, and only then. **Too lax** for a dead letter, where any listed call excused the result. The letter must now list the result's id |
| `ContainmentTest` restarts the nodes after `RETAIN_IN_JDK_LOOP` | As strict for each case, and it adds that the quarantine survives a kill of all nodes. The failure under load was two overlapping faults. It does show a real limit, which `docs/applications.md` states and no test bounds: a node that loses its leadership before the quarantine commits can cost a second node |
| The smallest simulated entry is 2 KiB instead of 256 bytes | **Too lax.** It removed the workload in which `TimersTimely` had failed, and a small memory budget fails in the same way. One cause was a real fault of `WorkShares`. Restore the draw once the open failures are fixed |
| `HttpFaultTest` fills the backlog with two inboxes instead of one | The review's own. The old case failed because one inbox now refuses first. Every assertion remains, and the key's own refusal is added |
| `poison` accepts `ACCEPTED` behind a paused key | As strict for the documented behaviour. The key's count must still be exactly 800,000 |
| `poison` halves its backlog quota, and waits while the loop's inbox grows | The loop must still pause, and the limits on other keys are unchanged. **Weaker** in time: the former 90 s no longer bound the pause |
| The heap's allowance grows by 32 bytes per input | **Too lax**, and not corrected. It adds 360 MiB at 12 million inputs, while runs of 1.4 to 12.4 million on 200,000 keys grew by 174 to 243 MiB. Only `retained_leader_count` and the short runs find smaller leaks |
