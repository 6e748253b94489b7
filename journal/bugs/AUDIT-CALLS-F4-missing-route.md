# AUDIT-CALLS-F4: a service's bad deployment cost holds and texts for good

- **Found by** a model's [audit of calls](../audit-calls.md). A route that answered 404, 405, 307 or 308 for longer than `maxProcessingTime` refused every call. A handler that caught the refusal moved on, and the redrive of a `callAsync` only replayed it.
- **Cause:** each call judged its own answers, so a missing route looked like a missing resource. An asynchronous result did not keep its request.
- **Fix:** a node retries such a call for as long as a route that used to work is missing for all its calls (`RouteOutages`). A refused asynchronous call keeps its request, and the redrive of its dead letter sends it again under the same id. [The design](../missing-routes.md) has the options.
- **Cost:** a map lookup per attempt. Trigger tag 10 in format 5. Eight or more successive calls that rightly get 404 wait for the next success of their name or service, instead of for `maxProcessingTime`.
- **What remains:** a node with fewer than eight such calls, or without a success since its start, has no evidence. It refuses, and a handler that catches the refusal decides. `missingRouteRefusesNoCallAfterARestartOfAllNodes` is expected to fail.
- **Tests:** in `CallRefusalTest`, `routeThatIsMissingForAllCallsRefusesNone`, `missingRouteRefusesNoCallWhileAnotherRouteSucceeds`, `missingResourcesAreRefusedOnceTheirRouteSucceeds`, and the two with an asynchronous call.
- **On three real nodes,** with 404 for 80 s: 0 of 60 holds were placed before the fix, and all 60 after it. A single text was lost before, and sent once by its redrive after.
