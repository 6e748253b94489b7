# REPLIES-F3: checked exceptions of callbacks are not caught

**Found by** the independent audit of retained replies. A header supplier threw an undeclared `IOException`, with the effect of ARCHIVE-F7.
From an event codec, it paused the key instead of making a dead letter.

**Cause.** `HttpServiceClient.startAttempt` caught only `RuntimeException` and `Error`, and `InvocationContext.decodeEvent`
only `RuntimeException`. In the simulator, the exception already escapes from `DecodedEvents.tryDecode`. By reading,
`HttpResponseReader` has the same gap.

**Fix.** All four catch `Exception`, as does the encoding of a preview. There is no cost.

**Test.** `ThreadedServiceTransportTest.checkedExceptionFromAHeaderSupplierLeavesTheCallUnsent`,
`BadHandlerTest.checkedExceptionOfAnEventCodecDoesNotPauseTheKey`.
