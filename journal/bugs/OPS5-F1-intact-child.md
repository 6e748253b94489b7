# OPS5-F1: a parent is recovered from before its split, while its child is intact

Found by a model tester, with `recover --ignore-archive` and a resent source. Of 1,814 invocations, 126 never ran and 137 ran twice. `enable-calls` reported no lost message.

**Cause.** The child descends from a part of the parent's log that the recovery has discarded.

- The child looked for the origins of its earlier messages in the parent's surviving log, so it dropped no repeated one.
- The child's keys do not run their inputs again, and the outbox with their messages was the parent's. No sender had a cursor that showed the gap.

**Fixed: the repeats, and the report.** A child stores the term and the outboxes' sequences of each ancestor's cutover.
It reads the entries that a recovery has discarded from the archive, for origins and for journals. Without an archive they are gone, as in K15.
`enable-calls` prints the positions up to the cutover that the parent has lost and a receiver lacks. That is an upper bound, since only the lost log tells their senders.

The tester's run then repeated no invocation, and lacked 148. Of those, 88 were direct messages, against a printed bound of 519. The 22 further ones had been caused again by a repeated message, which is now dropped.

**Open: the loss.** It includes the emits of those keys that no consumer has read, which nothing counts. Without an archive, no copy of those messages exists. With one, `recover` is refused in favor of `restore`, which keeps them. For `--ignore-archive` we compared two designs by reasoning, and built neither.

| design | obstacle |
| --- | --- |
| Put the discarded blocks back into the old outbox | Receivers find repeated messages by that outbox's end, so the parent's own keys would repeat theirs |
| Append only the messages of the child's keys to the new outbox | Should work, since intact receivers drop them by origin. But a message does not name its sender, so the scan must join it with the entry's records, and store its progress. It would also repeat messages at a receiver that lacks its log |

**Cost.** A few bytes per outbox and ancestor in one row of a child, and a third request per partition in a loss report. A child of a split at format 4 gets neither fix.

**Test.** `IntactChildTest`, whose expected failures show the loss.
