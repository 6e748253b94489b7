# N2: a wait that timed out before the upgrade from `57d229ee` (open)

- **Found by** a model's [audit of calls](../audit-calls.md#cases-that-were-left-open). A handler without `onCallResult` drops the response of a `call` whose `maxWait` had passed in that release, as that release does itself.
- **Cause:** at the timeout, that release rewrites the row into that of a `callAsync`.

| idea | why it fails |
| --- | --- |
| Derive the id again, since the two kinds hash different purposes | That needs the invocation's id, which the row lacks. The window of 21 hours can span 200 million ids, and the row does not show its format, so every `callAsync` would pay for the search |
| Find the record of the timeout in the log | The log may have been trimmed, and each result would need a scan |
| Treat every such result as late | Pauses every key with an open text |

The call ends within its window, so only a direct upgrade from that release is affected. The upgrade step that requires `onCallResult` avoids it.

**Test:** `CallRowFormatTest.callWhoseWaitHasTimedOutInFormat3IsLate` is expected to fail.
