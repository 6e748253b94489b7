# CALL3-F2: the redrive of a refused asynchronous call ignored the deployed fix

**Found by** a model tester, who reviewed the redrive of [calls without a route](../missing-routes.md).

**Symptom.** Version 1 had a wrong path, and 404 refused its texts. After a deployment with the right path, each redrive sent them to the wrong one again: 0 of 6 arrived.
Version 1 also handled each further refusal, so a corrected `onCallResult` never ran.

**Cause.** `CallQueues.repeatUnroutedCall` kept the version of the dead letter's pin, but not the flag that this version has failed.

**Fix.** The call's row keeps that flag. The current version then sends the call and gets its result first, like that of any other redrive.
Giving the call to the current version outright was rejected: a version that ignores the result would consume it.

**Cost.** One bit in a row of format 5. A further deployment redirects such a call while it is open.

**Test.** `ResultVersionTest.redrivenCallUsesTheEndpointOfTheCurrentVersion` and the two tests after it.
