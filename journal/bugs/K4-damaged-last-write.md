# K4: two damaged blocks of the log's last write passed as a torn write

**Found by** the log's author, who documented it as a limit. The independent history audit reproduced it.

**Symptom.** A replica restarted without an entry that it had acknowledged, and voted. With a replica that had
never seen the entry, it formed a majority that lost it.

**Cause.** Only a later batch or the manifest proved that a batch had been durable, and the manifest was written only
when the log opened, closed or changed segments. With one fsync, a damaged write and an incomplete one look the same.

**Fix.** After each batch's fsync, both manifest files record the log's new end. Only then is the batch reported as
durable. A log that ends before that address is corrupt, unless its parity block repairs it. No format changes.

A copy of a running node's log can have a manifest that is newer than its head segment. It still opens as a copy,
which does not vote until an operator trusts it. A copy of a closed log must be complete.

**Rejected.**
- Treating every torn end as corrupt: a power loss on a majority would stop the cluster for good.
- Sealing once per second: it only narrows the window.
- A successor batch as the proof: truncation removes it together with the batch ([STORAGE-F6](STORAGE-F6-truncated-log.md)).

The first version renamed the generation link at every close, even if nothing had been written, and so failed
`LogCrashTest`. Closing an unchanged log now writes nothing, as before.

**Test.** `LogTailDamageTest`. `LogCrashTest` no longer accepts the loss of the last batch.

**Cost.** A commit waited for three fsyncs in a row instead of one. [One seal per batch](../commit-fsyncs.md) has since made that two.
