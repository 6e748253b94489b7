# When a timeline is a backup, and when it began

Two questions decide what a restore reads and what an expiry deletes. [BACKUP-F4](bugs/BACKUP-F4-unfinished-timeline.md) and
[RECORD2-F4](bugs/RECORD2-F4-F5-timeline-start.md) showed wrong answers to both. Only the chosen options were built; the others failed on the cases below, by reasoning.

## Has it caught up?

| option | verdict |
| --- | --- |
| Take a fresh checkpoint as the base | Needs no new field. But the log before it is never uploaded, so journals lose records, and the ledger loses erasures that an earlier restore point must repeat |
| Require the cut's complete time to reach the timeline's start | Needs no new field, and works on old archives. But a partition's complete time is a lower bound and the start an upper one, so an idle partition fails it for ten intervals, and wide bounds decide a matter of safety |
| Compare with the end of the previous timeline | A changed `archive.uri` has none, and `recover --ignore-archive` ends before it on purpose |
| **Store the commit index of the stream's start in its manifests** | Exact, and without a clock. Format 4 readers ignore the trailing field, so the upgrade rolls |

Three details were missing from the first design:

- The leader's *last* index is no target, because that entry may never commit. The uploader waits for a commit in its own term.
- That commit is the leader's empty entry, which precedes the command that records a recovery and suspends calls. So the cut must also have the stream's recovery id.
  A child's rows can keep an earlier id than its terms for good, so there any command after the timeline's start counts.
- A child without a stream moves its parent back before the cutover. That is right for a split in this timeline, and loses data for an earlier one. The parent's state at the stored index tells them apart.

## When did it start?

The first guess was the lower bound of the majority's time, as for commits. But a restored cluster elects its first leader as soon as two of three nodes run.
If one of those is slow by an hour, so is the lower bound, and the expiry deletes the previous timeline as before.

The upper bound is never early, so it never deletes too much. It is late beside a fast clock, which the third node corrects moments later: the leader
evaluates the narrower bounds at the monotonic time of its own start, and stores the earlier value.

Archives of format 4 keep starts from single clocks, so the logs are a second witness. Choosing by the logs alone was rejected: an old node that regains the store can
upload long after its successor began. A conflict therefore refuses a restore without `--timeline`, and makes an expiry keep the earlier timeline.
