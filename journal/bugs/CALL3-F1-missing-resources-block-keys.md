# CALL3-F1: two missing resources block their keys (open)

**Found by** a model tester, who reviewed the detection of [missing routes](../missing-routes.md).

**Symptom.** A service answered 404 to six cancellations of unknown bookings, and 200 to all new bookings. After 130 s instead of the promised 60 s, five calls were still open, and their keys' timers had not fired.

**Cause.** `RouteOutages` takes two calls with one name and status for an outage, until a call with that name succeeds on the same node. A rarely used name may have no success for hours.

**Options**, compared by reasoning. The answers are those of a missing route, so each rule only moves the error.

| option | verdict |
| --- | --- |
| Undo the detection, or bound its wait | A handler that catches refusals loses its calls in a longer outage, which is worse than a visible delay |
| Count the successes of the service's other names | The same, for a deployment that breaks one route |
| Compare the responses' bodies | A gateway's body can name the path, and a service's body can be constant |
| Share successes between nodes | Shortens the wait by the number of nodes, and does not end it |

**Test.** `CallRefusalTest.twoMissingResourcesAreRefusedWithoutAFurtherSuccess` is expected to fail.
