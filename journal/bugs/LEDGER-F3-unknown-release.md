# LEDGER-F3: `submit` with a `produce` token reported no failures at format 2

**Found.** By the independent history audit, on upgraded nodes whose dead member kept format 2.

**Cause.** The client asks the nodes whether they know the scan for earlier failures. That needs the role `consume`, and no answer counted as "no", which ends the scan with nothing.

**Fix.** An upgraded node's refusal says that it supports format 3. Silence repeats the question.

**Test.** `FormatSupportTest`.

**Attempts and cost.** Trying the scan anyway was rejected: a node of format 2 closes the connection without answering the request. A reduced status for producers would make `status` print false tables. The first fix only made the scan fail, which left [LEASE-F2](LEASE-F2-produce-token.md). The refusal's text is now part of the protocol, because its encoding must stay readable for all clients.
