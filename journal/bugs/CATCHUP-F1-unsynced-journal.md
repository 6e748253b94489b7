# CATCHUP-F1: a crash after a move's snapshot lost the moved journal

**Found by** the independent audit of [CI-F5](CI-F5-move-backlog.md)'s fix. A receiver with fsyncs of 400 ms was killed just after it had installed its snapshot.
Its keys' journals then had about 1% of their records, in 5 of 7 runs. State, emits and replies were correct.

**Cause.** The rows were installed while up to three chunks of the journal were not synced. After the crash, the durable checkpoint needed no further snapshot, and the
moved entries ended before it, so none of them counted. Earlier releases have this too, but only once a log is truncated.

**Fix.** The installation waits until the journal is durable.

**Test.** `MoveCatchUpTest.receiverThatCrashesBeforeItsJournalIsDurableGetsItAgain` fails without the fix. With it, the audit's script passed 3 of 3 runs, and 3 of 3 more with their control for a second audit.

**Cost.** A move can take one write of the log and one tick longer. It was not measured.
