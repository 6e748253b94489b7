# K2: keys paused for a handler timeout that did not happen

**Found by** the simulator, and on real processes by the independent audit of histories.

**Symptom.** Keys paused with `did not return within`: after a process pause of 32 s, and in seeds 14401090, 14402689, 21000045 and
21005295 at `3f50a6f`.

**Cause.** Two causes. The timeout counted a pause of the whole process. And it was checked while results waited in the mailbox.
A probe at `3f50a6f` showed the second in all four seeds: each reported run had already posted its result. All four take 16 tasks
from the mailbox per round, with up to 30 ms between rounds and a timeout of 50 ms.

**Fix.** A pause moves the start of each detached run. The timeout is compared with the time up to which the mailbox has been handled.

**Test.** `TimerOrderTest.pauseOfTheNodeDoesNotCountTowardTheHandlerTimeout` and `runDoesNotTimeOutWhileItsResultIsInTheMailbox`.

**Cost.** A real timeout is noticed later by the length of the pauses, or of the mailbox.
