# NODE2-F1: a function that ended the process after its timeout was never quarantined

- **Found by** a model tester, who read the first version of the [crash evidence](../crash-evidence.md).
- **How it showed:** a service function with a timeout of 8 s blocked in native code for 11 s, and then called `exit()`. Three nodes under a supervisor stopped 10 times in 110 s, and paused nothing. With a timeout of 30 s, the key paused after 4 stops.
- **Cause:** `ServiceQueue.finishAttempt` took the attempt's timeout for a harmless end of the run. That cleared the earlier crashes while the function was still running, so no two were ever known together.
- **Fix:** only the function's own result clears its call, also if it arrives after the timeout. A trial lasts until then, so that no other trial runs beside the crash.
- **On real nodes,** the same function was quarantined after 4 stops.
- **Cost:** a suspect function that ignores its interrupt holds back the node's other suspects until it returns, for at most 6 minutes per turn.
- **Tests:** `ServiceQueueTest.functionThatOutlivesItsTimeoutIsNotClearedOfACrash` and `trialOfAFunctionLastsUntilItReturns`.
