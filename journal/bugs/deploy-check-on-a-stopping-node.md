# A shutdown of the checking node failed a deployment

A model tester saw "INVALID_REQUEST: the client is closed" after SIGTERM. The reproduction got the other outcome of the same race, "got no answer".

**Cause.** The check runs on one node, with that node's client, and the shutdown closes both.

**Fix.** A node refuses its running checks as soon as its shutdown starts, and `deploy` repeats the check on the next node. It does not do so after a lost connection: a candidate that ends its node must not reach the others' checks.

**Test.** `DeployCommandTest.checkReplayContinuesOnAnotherNode`.
