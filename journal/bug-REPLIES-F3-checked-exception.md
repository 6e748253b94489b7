# REPLIES-F3: checked exceptions of callbacks are not caught (open)

**Found by** the independent tester of retained replies. A header supplier threw an undeclared `IOException`, with the effect of ARCHIVE-F7.
From an event codec, it paused the key instead of making a dead letter.

**Cause.** `HttpServiceClient.startAttempt` catches only `RuntimeException` and `Error`, and `InvocationContext.decodeEvent`
only `RuntimeException`. In the simulator, the exception already escapes from `DecodedEvents.tryDecode`. By reading,
`HttpResponseReader` has the same gap.

**No fix was tried.**

**Expected failure.** `ThreadedServiceTransportTest.checkedExceptionFromAHeaderSupplierLeavesTheCallUnsent`,
`BadHandlerTest.checkedExceptionOfAnEventCodecDoesNotPauseTheKey`.
