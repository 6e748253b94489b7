# LEADS-F4: refusals that waited behind a request stopped a node

**Found by** the independent audit of the suspected bugs. Each connection sent one event that waited 60 s, and then 61 kB of requests without a token. A node with 512 MiB exited within 1,500 connections.

**Cause.** `Exchange` released a finished request's memory, and did not charge a response of up to 2 KiB, although both stayed queued. The limit of 256 requests only stops the next read.

**Fix.** Every response is charged until it is written. A small one that does not fit, and cannot be written at once, is its connection's last.

**Test.** `HttpConnectionTest.refusalsThatWaitBehindARequestAreBounded`.

**Cost.** At the budget, a client that pipelines has to reconnect.
