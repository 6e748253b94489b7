# CALL3-F1: two missing resources block their keys (narrowed)

**Found by** a model tester, who reviewed the detection of [missing routes](../missing-routes.md).

**Symptom.** A service answered 404 to six cancellations of unknown bookings, and 200 to all new bookings. After 130 s instead of the promised 60 s, five calls were still open, and their keys' timers had not fired.

**Cause.** `RouteOutages` took two calls with one name and status for an outage, until a call with that name succeeded on the same node. A rarely used name may have no success for hours.
Retries counted too, so a batch with two missing resources was blocked even if its last call had succeeded.

**Options**, compared by reasoning. The answers are those of a missing route, so each rule only moves the error.

| option | verdict |
| --- | --- |
| Undo the detection, or bound its wait | A handler that catches refusals loses its calls in a longer outage, which is worse than a visible delay |
| Count the successes of the service's other names | The same, for a deployment that breaks one route |
| Compare the responses' bodies | A gateway's body can name the path, and a service's body can be constant |
| Share successes between nodes | Shortens the wait by the number of nodes, and does not end it |

**Fix.** An outage needs eight calls whose first such answer followed the last success. Eight or more successive missing resources still wait.

**Cost.** A missing route with two to seven calls per node refuses them, as in `103c1311`. The tests of a missing route now have eight calls instead of two, and `missingRouteRefusesNoneOfAFewCalls` is expected to fail. It contradicts the first test below, since the service gives the same answers in both.

**Tests.** In `CallRefusalTest`: `fewMissingResourcesAreRefusedWithoutAFurtherSuccess` and `missingResourcesOfABatchAreRefusedIfALaterCallHasSucceeded`. `manyMissingResourcesAreRefusedWithoutAFurtherSuccess` is expected to fail.
