# Audit of the archive, `restore` and `recover`

An independent test of the packaged distribution, on node processes, by the manual. The load was a named producer's HTTP batches over 41 keys and
6 partitions. Each event emits, a third send a message, and some set a 4 s timer that sends one. Some receivers call a service with archived intents,
which records the call ids of each request. The keys' event counts determine every other value, so each restore was checked before and after the resend.

## Findings

| id | class | what happened | cause | state |
| --- | --- | --- | --- | --- |
| F1 | LOSS | A directory archive's mount point was empty for 4 s. `status` stayed healthy, and `restore` then failed with `is missing` | An uploader never checked that the store still had its previous segment | Fixed; `ArchiveUploadTest`. The run passes now |
| F2 | availability | An old node started with its data beside two restored ones. Both logged `was rolled back`, and the restored cluster stopped | A restored log started at boot number 1, which the old node remembered with another boot id | Fixed: the number is the restore's time. `SupersededNodeTest`, and the run passes now |
| F3 | LOSS, operator | An old cluster that was paused or cut off during a restore kept acknowledging input | A later timeline only stopped its uploads | Fixed: it also refuses input. `SupersededNodeTest`, and a run with paused nodes |
| F4 | manual | An HTTP cursor is opaque, so it cannot be set to the sequence that `CONFLICT` names. A cursor of a later timeline gets no sequence | | The manual has the step |
| F5 | manual | `restore` without `--plan` on every node makes one timeline each. Nothing serves, and `status` speaks of kept copies | | The manual has the step |

F3 left a window, which [is now one upload interval](archive.md#a-superseded-cluster) while the store is reachable.

## What held

| case | result |
| --- | --- |
| All nodes killed under load; restored from 3 nodes to 4, then to 1; to a time of the first timeline on 2; then to the latest point again | A consistent prefix each time, with timers and messages once. After the restores to the latest point, one id per hold, and each emit consumed once |
| The same point planned twice; a restore into a directory with data | The later plan serves; refused |
| Data of the previous release, upgraded, with the archive turned on; a drill from it | All state, and the earlier consumer's cursor continues |
| The archive turned on node by node under load | Restorable. A consumer past the cut is told the last shared sequence |
| A secured cluster through `init --restore-from`, then `cluster up --restore-from` | The same state, and `submit` repeats nothing. A producer's token cannot recover, skip the check or enable calls |
| A truncated, empty, changed, foreign or missing segment; a truncated or missing manifest; a missing partition | Named. A node with an incomplete restore refuses `server` and `bootstrap` |
| SeaweedFS killed | `status` has the lag and the error. Two planned restarts and a crash need no store. The quota refuses input with its cause, and uploads catch up |
| All nodes killed and started; the same with a paused store | No operator; the wait is named, and `skip-archive-check` ends it |
| A wrong key id, secret, bucket, prefix, scheme or endpoint | Each error names the cause. A malformed `--from file:` URI gets only the JDK's text |
| `restore` while the old cluster runs; the old cluster started after the new one | Refused; it serves nothing, and names the timeline |
| Old copies of all nodes; one rolled-back node with the other holder down; two rolled-back nodes | Nothing serves, even after `skip-archive-check`. The returning holder is elected. `recover` refuses without `--ignore-archive` |
| Two of five nodes lost with a stale survivor; `recover --wait 0`, repeated on another node; the lost nodes return; `--source-node`; a restore after it | The plan comes first, and the diverged copies are kept. Messages were lost and repeated, as `enable-calls` reported. The restore equals the running state |

Not tried: checkpoints after 64 MiB of log, moves during uploads, a Java client or Kafka connector that stays open across a restore, and wrong clocks.
`restore --dry-run` passed an archive with a damaged segment; it now shares the restore's reader.

A wrong guess: a recovered receiver that lacks acknowledged messages would leave no consistent cut for good. The senders' empty batches close that gap.
