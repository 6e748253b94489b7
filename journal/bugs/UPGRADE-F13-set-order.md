# UPGRADE-F13: the upgrade changed the order of a set within an open invocation

**Found by** the independent upgrade audit. A handler stored a set, read it back and called once per element. After the upgrade from
format 1, 17 of 20 keys paused as nondeterministic.

**Cause.** Format 1 read the set as a `HashSet`. The replay's own write is packed, and comes back sorted.

**Fix.** The journals of formats 1 and 2 look alike, so the journal itself decides. If such an invocation reads state after a write
and departs from its journal, its changes are undone, and it runs again with `WrittenState` in the form of format 1. That run counts only
if it matches every journaled call.

**Rejected.** A second run for every divergence, which would give a nondeterministic handler of this release two chances.

**Test.** `RequestFormatTest.setStoredWithinAnInvocationKeepsTheOrderOfItsJournal` and `callThatMatchesNeitherOrderOfASetPausesTheKey`. They
replace an expected failure whose journal had a call id of format 3, which format 1 cannot have written.

**Cost.** Two runs per call of an affected invocation, within one handler timeout.
