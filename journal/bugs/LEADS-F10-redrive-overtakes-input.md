# LEADS-F10: a redrive let a timer overtake the input that cancels it

**Found by** the independent audit that followed up the other audits' leads.

**Symptom.** 50 of 50 timers fired before pings that had arrived in time.

**Cause.** That of CALLS-F2, in `KeyCommands`.

**Fix.** Both use `KeyStore.appendUnqueuedInput`.

**Test.** `TimerOrderTest.redriveDoesNotLetATimerOvertakeAQueuedInput`, and `queuedInputOfAnotherKeyDoesNotLetARedriveOvertakeATimer`
for the opposite order.

**Cost.** That of CALLS-F2.
