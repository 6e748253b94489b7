# APP-F7: the test kit ignores an invocation that deletes its key

Found by the independent application audit. The crash checks passed a handler that paid an amount from a field and then deleted its key.

**Cause.** A key's journal omits the record that deletes it, and the kit added back only its emits.

**Fix.** `WholeLogReader` also passes on those records, with their input, calls, emits, messages and reply.

**Tests.** `FieldStateDetectionTest.detectsFieldInInvocationThatDeletesItsKey` and
`detectsFieldInReplyOfInvocationThatDeletesItsKey`. There is no cost.
