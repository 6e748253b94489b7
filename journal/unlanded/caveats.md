# Caveats that could hide a fault

The code that this entry describes is not on main.

We reread the warnings, limits and assumptions of the manual, the changelog and the journal, and searched the public
Javadoc for them. These cover a wrong result, a loss, a leak or a stopped cluster under default settings, or seemed to.
The archive and erasure were reviewed separately. Bugs has the test of each fix.

## Fixed

| caveat | now |
| --- | --- |
| After a recovery, a resume position "can be past lost events" | It [precedes them](resume-points.md) |
| A child's second copy has 512 KiB of positions, so inputs "can apply twice" | There is [no second copy after a cutover](../partition-split.md#recoveries-and-restores) |
| "A new leader can retry earlier" than a `Retry-After` | Only if its predecessor could not commit it |
| Timers and messages can fill the disk, and add keys beyond `limits.row-index` | Handlers stop at a second bound; see below |
| `abort()` leaves no evidence, "and the next leader runs the input too" | It costs one node |
| Not stated: retained direct buffers stop a node | The input is quarantined |
| A record's constructor can modify a nested object; an immutable map loses its lookup | Refused |

### A loop over new keys

One event whose messages each go to two new keys has no key to blame. Its rows would have outgrown every replica's heap.

| option | verdict |
| --- | --- |
| A hop count, or the product of a chain's fan-outs | The loop is about 25 hops deep at the limit, and correct chains are longer |
| Refuse messages at the backlog quota | Two partitions that message each other deadlock |
| Pause every sender | Millions of paused keys, innocent ones among them |
| **Run no handler once the reserve is used** | Chosen. Nodes stay up, name the cause and take commands |

On three real nodes with `limits.row-index = 1MiB`, the index levelled off at 48 MiB, and the nodes restarted with it.
The cluster still refuses input until the handler is fixed and the limit raised.

## Kept

| caveat | reason |
| --- | --- |
| `_exit()` in native code, within about 3 ms of a run's start, stops successors too | Evidence needs a commit before each run. A mapped file would be read too late, and its writeback can stall a worker |
| A cause that no trial reproduces costs three leaders | One or two losses are also what a failover or a power cut does to an innocent slow run |
| With 8,192 blocked threads, a node exits | The JVM cannot free them. Their keys are paused, so no successor repeats them |
| A producer with source positions waits, with its other keys, at an inbox of 4 GiB | The alternatives are to skip an event or to fill the disk. Its error names the key |
| An open invocation of format 1 that called once per element of a set of enums can pause | Its order is gone. A run whose first call differs looks exactly like changed code, and continuing could place a second hold. The upgrade step avoids it. A set *inside* a request continues, which `bin/test-upgrade` checks |
| A resume position of format 1 is trusted after a recovery | It has no requirements. Distrusting it would rewind every source whose data directories were copied for the upgrade |
| A start does not verify unchanged old log segments | Each read verifies its checksum, so damage costs one node's restart and no wrong answer |
| A NaN loses its payload; a library's immutable map can have yet another lookup | The first is equal by `Double.equals`. The second contradicts `Map`'s contract, and cannot be observed |
| An HTTP request omits private fields behind computed getters | Sending them would disclose what the released version did not |
| A key without state keeps its row | The key is listed, gets broadcasts and has a journal, so deleting it would lose data. An idle timeout ends it |
| Emits without a subscription, and producers' names, are kept | Dropping them loses emits, or applies inputs twice. The refusal names the output |
| A block-level rollback can go undetected beside a second fault | No replica has the evidence |
| Copies from both sides of a split to other nodes lack the moved rows | No copy has them. The child stays inactive instead of serving empty keys |
| Messages that a recovery has lost are not sent again | Their sender deleted them when they were acknowledged |
| A paused node's request can arrive after its call was settled | Only the service can refuse it |

## Trying the earlier faults again

We ran inputs of the kinds that had failed on `c7b7acf`, but different ones, on real nodes through the Java client, HTTP and the
command line. Only direct buffers and `abort()` failed.

| kind | inputs |
| --- | --- |
| Values | 28 types as map state and as JSON, among them shadowed fields, wildcards, `Timestamp` and descending sets. Each came back equal or was refused |
| Calls | A reset and then 400; 504 and then 412; deflate, two gzip members, UTF-16; cut chunks, headers and numbers; a gzip bomb; maps of enums across a restart; 240 at-most-once calls during a handover; stopping and resolving a call that blocks a timer |
| Handlers | A state view or the timers on another thread; a doubling `StringBuilder`; a stack overflow; huge, cyclic and throwing exceptions; timers that double; two keys that double their messages |
| Load | 135 MB of replies behind a paused key; 80 detached runs with 2.7 MB of emits each; a flooded inbox; 150 stalled HTTP readers; 60 CPU-heavy runs that then block; 900 calls whose connections are dropped |
| Operations | `force-recover` of one of two copysets, with `submit` and an HTTP producer; one backup restored twice; `chown`; a deployment with an open call, class names in its JSON and its own `org.rocksdb`; a page token after an erasure; the POSIX locale; `close_notify` |

Not tried again, and left to their tests: Kafka, the console, Spring Boot, `noexec`, a changed DNS address, the space that a
low disk regains, the heap of a node after a pause, and the expiry of idempotency keys.
