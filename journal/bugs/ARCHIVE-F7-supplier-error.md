# ARCHIVE-F7: an `Error` of a header supplier or classifier left its attempt without a result

**Found.** By the review of the unlanded work, by reading. In a test, the transport gave no result within 60 s.

**Cause.** The transport caught only `RuntimeException`. `ApplicationBoundary` wraps errors, but a program that passes its own
`Application` to `DockslipServer.start` has no boundary. An at-most-once call that was never sent would end as unknown.

**Fix.** Both places also catch `Error`. It costs nothing.

**Tests.** `ThreadedServiceTransportTest.errorFromAHeaderSupplierLeavesTheCallUnsent`,
`HttpResponseTest.errorOfAClassifierIsReportedWithoutItsMessage`.
