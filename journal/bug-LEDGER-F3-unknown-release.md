# LEDGER-F3: `submit` with a `produce` token reported no failures at format 2

**Found.** By the independent history tester, on upgraded nodes whose dead member kept format 2.

**Cause.** The client asks the nodes whether they know the scan for earlier failures. That needs the role `consume`, and no answer counted as "no", which ends the scan with nothing.

**Fix.** If the nodes refuse the question, and the format is still 2, the scan fails with the remedy.

**Test.** `EarlierFailuresTest`.

**Attempts and cost.** Trying the scan anyway was rejected: a node of format 2 closes the connection without answering the request. A reduced status for producers would make `status` print false tables. So such a token cannot resume a `submit` until the upgrade ends, and its named producers take 2 s longer to open.
