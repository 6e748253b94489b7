# INPUT-F1 to F3, USER-F6 and F7: small inputs

Model testers found each with one request or command.

| id | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| INPUT-F1 | `application/vnd.carrier+json` got 415 | Exact media types | The suffix of RFC 6839 counts as JSON on every route that takes JSON | `EncodedBodyTest.mediaTypeWithTheJsonSuffixIsJson` |
| INPUT-F2 | The tracing exporter logged plain text | It uses `java.util.logging` | `jul-to-slf4j`, in a node's own process only | `JsonLogProviderTest` |
| INPUT-F3 | A delay that is too large did not name its timer, nor a redirect its `Location` | Neither reached the message | Both do | `ErrorTextTest` |
| USER-F6 | `export` into `head` exited with 1 | It bypassed the check for a pipe | A failed write to a pipe ends it with 0. The first attempt took any `IOException` for that, which would have hidden a failed read of the cluster | `KeySetCommandsTest.exportToAClosedPipeIsNoFailure` |
| USER-F7 | `init-nodes` used port 7400, and omitted the zone silently | Neither came from the existing nodes | The first node's port is the default. A missing zone is named; choosing one would misstate where the machine is | `SetupCommandsTest.addedNodeFollowsThePortsAndNamesAMissingZone` |
