# MIXED-F15: `replay` reported the new form of a value as a difference

Found by the independent audit of mixed releases, with a reply that the previous release had recorded.

**Cause.** The fix of CLIENT-F4 added `@type` to emits, replies and asynchronous requests, and a replay compares
bytes.

**Fix.** `RecordedEffects` takes the recorded bytes if they are what format 2 wrote for the replayed value.
Ignoring `@type` in the comparison was rejected, because it hides a change of a declared type.

**Test.** `RequestFormatTest.replayAcceptsTheOldFormOfTheSameValueOnly`.

**Cost and limits.** None outside replays.
