# REPLIES-F3: a header supplier's checked exception leaves its attempt without a result (open)

**Found by** the independent tester of retained replies. A supplier threw an undeclared `IOException`, with the effect of ARCHIVE-F7.

**Cause.** `HttpServiceClient.startAttempt` catches only `RuntimeException` and `Error`.

**No fix was tried.**

**Expected failure.** `ThreadedServiceTransportTest.checkedExceptionFromAHeaderSupplierLeavesTheCallUnsent`.
