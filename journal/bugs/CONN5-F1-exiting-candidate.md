# CONN5-F1: a candidate that ended its process stopped all nodes

**Found by** a model tester of [the repeated deployment check](deploy-check-on-a-stopping-node.md), which caused it. The candidate loaded a class with its own loader, which called `System.exit`. `deploy` printed "Repeating on another node" twice, and all three nodes exited.

**Cause.** The shutdown hook closed the server as a signal does, and so refused the running check with the code that sends `deploy` to the next node.

**Fix.** Only a signal or `close()` refuses the checks. After an `exit`, the check gets no answer, and `deploy` fails. On three real nodes, one exits instead of three.

**Cost.** A deployment also fails if the active version ends the checking node.

**Test.** `DeployCommandTest.checkExitEndsOnlyOneNode`.
