# RESTORES-L1: a resend of messages stopped at the index of a restore

Found by the simulator, with seed 46021856 of `1a6601d1`, and then repeated on real nodes. All nodes were lost just after `recover`, and the operator named the unfinished timeline.
The cut had a sender from after the recovery, and a receiver from an older checkpoint. The 20 messages in between were reported as lost, although the archive had them. On real nodes, 10 of 10 were lost.

**Cause.** A cut lets a receiver lack the messages of a sender that a recovery has suspended, and the sender then [reads them from its log](../messages-after-recovery.md), backward until an entry is absent.
A restore gives its checkpoint the index after the cut, so that index has no entry, and the search ended there. The same would happen to a resend that a recovery had left unfinished before a restore.

**Fix.** The reader of the archive answers that index with an empty entry.

**Rejected.** A stricter cut, which moves the sender back. Its stream starts at a checkpoint that can be later than the receiver's end, so some timelines would have no cut at all.

**What stays.** Such a cut from another archive, or after the expiry of the sender's earlier log, has no log to resend from. That is K15, and `enable-calls` prints the number.

**Cost.** None.

**Test.** `FirstBackupTest.receiverWhoseStreamIsBehindGetsItsMessagesFromTheSendersEarlierTimeline`. The seed and the real nodes pass with the fix.
