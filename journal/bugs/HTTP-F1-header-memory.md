# HTTP-F1: connections without a token stopped a node

**Found by** the independent HTTP audit. 1,527 TLS connections each sent 5,400 headers `a:b` and never ended the head. A node with 1 GiB exited with status 70.

**Cause.** Netty's decoder holds an incomplete head as objects, about 700 kB for those 16 KiB, and no budget knew of it. A complete head was charged 2 KiB whatever its size.

**Fix.** `BudgetedRequestDecoder` charges an incomplete head or trailer by its bytes and lines to a budget of 1/64 of the heap, which closes stalled connections. `Exchange` charges a complete head by its size.

**Failed attempt.** We first charged heads to the budget of requests. The node survived, but clients with a token got 429, so connections without one could still deny service. Heads therefore have their own budget.

**Tests.** `StalledClientTest.servesOthersWhileHttpClientsDoNotFinishTheirHeaders` fails without the fix. `servesOthersWhileHttpClientsSendManyHeadersAndNoBody` covers complete heads; we expected it to fail before the fix too, and it did not.

**Cost.** A scan of each head's bytes; not measured. The memory of idle connections and of incomplete TLS handshakes is still bounded only by the limit of 16,384 connections.
