# K1: after an election, a timer behind its key's input waited for the whole backlog

**Found** during development. In [an overload run](K8-pings-under-overload.md) with 38 elections, such a timer was 49.6 s late.

**Wrong guess.** We first blamed the shared host, because three repetitions stayed below 16 s.

**Cause.** When a timer is due and its key has inbox items, the timer moves from its hint to the `BLOCKED_TIMER` table, and the key becomes urgent.
Urgency was only in the leader's memory. A successor found no hint, so the key waited for its turn among all runnable keys.

**Fix.** A new leader pages through `BLOCKED_TIMER`, 64 rows per round, and makes the runnable keys among them urgent. It stops as soon as no
other key is runnable, so an outage of a service with many waiting keys causes no scan.

**Test.** `BufferedInputTest.newLeaderRunsTheKeysOfBlockedTimersAheadOfTheBacklog`. Without the fix, its last timer fires 16.8 s after the election.
On real processes, an independent audit measured 42 and 44 s without the fix, and 5.8 to 8 s with it, against 4.4 s without an election.
That this also caused the 49.6 s is inferred, and not traced.

**Not changed.** A key whose call result committed just before an election also loses its precedence, unless it has a due timer.

**Cost.** Up to 64 row reads per round after an election with a backlog. It was not measured.
