# CALLS-F3, HISTORY-F3: a pause that the leader survived had no grace period

**Found by** the independent audits of calls and of histories, separately. The two siblings came from reading the code.

**Symptom.** After a pause of 4 s without an election, 100 of 100 timers fired before pings that waited in the leader's socket.

**Cause.** Only a new term started a grace period.

**Fix.** A gap of over 200 ms between the event loop's calls of a partition starts one, before the next request is stamped.
Timers never pass the loop's last call, so a worker that wakes first cannot fire them. From 1 s on, the pause is an outage:
the header stores it, and the timers that became due in it are paced as overdue ones. Two siblings:

- A paused follower believed for too long that it had a leader, and so underestimated the outage.
- A re-elected leader could start with the clock bounds of its earlier term. It now waits for new ones. This one was not
  reproduced and has no test: it needs a commit without any pong for 500 ms.

**Test.** `TimerTest.pauseWithoutAnElectionStartsAGracePeriod` and `pauseOfTheFollowersDoesNotShortenTheGracePeriod`;
`TimerOrderTest.inputThatArrivesDuringAShortPausePrecedesALaterTimer`, `successiveShortPausesDoNotStopTimers` and
`timersThatWereDueDuringAPauseDoNotDelayLaterOnes`.

**Failed attempt.** With every pause as an outage, each grace period extends the previous one, so repeated gaps of 250 ms
would stop the timer clock for good. A short pause now replaces the previous short one.

**Cost.** After a pause, timers wait as long again, up to the grace period.
