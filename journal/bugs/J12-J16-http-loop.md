# J12 and J16: many large HTTP heads, and many compressed bodies

**Found by** a failing CI run (J12) and a model tester's audit (J16).

## J12: `OutOfMemoryError` on the JDK's selector

**Cause.** A connection that the budget closes freed its parsed headers in a later task. [A limit on the events per poll](../ci-verdicts.md#headers-that-outlived-their-budget) let such tasks run, but only on epoll.
The JDK's selector returns all 700 sockets at once, and has no such limit.

**Fix.** `BudgetedRequestDecoder` keeps the headers that it has begun, through Netty's header factories, and clears them at the close itself.

**Test.** `StalledClientTest.survivesUnfinishedHeadersWithoutEpoll`, on a real node.

## J16: other requests waited for seconds

**Cause.** The HTTP loop decompressed and parsed a whole body when its last byte arrived. A body of 32 MiB can arrive in one read, so 32 of them ran in one iteration.

**Fix.** A body's first 256 KiB are decoded at once. `DecodingQueue` takes the rest in slices of that size, with a poll of the sockets between them.

| option | why not |
| --- | --- |
| Decode on other threads | The budgets and parsers belong to the loop |
| Interleave all waiting bodies | Their decoded parts fill the memory together, so all are refused |
| Keep a connection's later requests until the body is decoded | Their parsed heads would be outside the budgets. The connection is instead not read, and a request from the same read finishes the decoding at once |

**Tests.** `HttpConnectionTest.otherConnectionIsAnsweredWhileALargeCompressedBodyIsDecoded`, and the two that follow it.

On a real node beside 32 such batches, a model tester measured 9.5 s before and 0.37 s after for the slowest small request.

**Limit.** A client that pipelines large compressed bodies within one read still holds the loop for each of them but the last.
