# CONN4-F6: running clients did not follow a rotation of the authority

Found by a model tester, who followed the documented steps. At its next connection, a Kafka connector copied 0 of 30 records and logged the cause only at INFO, and a Python client failed 5 of 5 requests.

**Cause.** The Java and Python clients read `ca.crt` once. The TypeScript client took only the file's text.

**Fix.** All three read the file for each new connection, and keep the previous authorities while it is unreadable or empty. The connectors and the command line use the Java client. TypeScript has the new option `caFile`.
A Java client that cannot reconnect because of TLS logs one warning per link.

| other option | verdict |
| --- | --- |
| Read the file only after a failed verification | A client would go on trusting a removed authority, which is the point of a rotation after a leak |
| Document a restart of every client | Nodes need none, and a forgotten client fails weeks later |

**Cost.** One small file read per connection, in Java on the client's event loop. With `caFile`, TypeScript resumes no TLS session, since that skips the verification.

**Tests.** `CertificateChangeTest.runningClientFollowsARotationOfTheAuthority`, and "reads its authorities for each connection" in both packages.
