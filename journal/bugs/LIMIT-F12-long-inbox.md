# LIMIT-F12: every firing of a hub was incomplete with 60 idle clients

**Found by** a model tester, on a real node: 20 of 20 firings, at 5,000 events/s on one key.

**Cause.** The key waited 500 ms for the clients' answers, and 2,500 inputs joined its inbox. The scan for their earliest submit time stopped after 1,024.

**Fix.** While the firing can still be complete, the scan continues in later steps. `InboxTimes` keeps a sliding minimum, so each item is read once however many timers
fire. Idle clients also add 1 ms each to the wait, instead of 10. A minimum in the key's row was rejected: it changes the format, and cannot rise when items leave.

**Cost.** 10 ms per 1,024 further items. At most 64 inboxes per partition keep 4,096 times each; beyond that, a firing is incomplete as before.

**Test.** `ClientPopulationTest.firingAheadOfALongInboxIsComplete`.
