# EFFECT-F11: a candidate's class initializer could stop all nodes

- **Found by** a model tester of calls and deployments. A static table exceeded the heap. Throughput fell by over 90% for 40 s, and in one run all three nodes exited.
- **Cause:** all nodes loaded a candidate at once, and no stop occurred in a class initializer. A failed load was repeated every 10 s.
- **Fix:** the application's initializers can be stopped on the thread that loads a deployed jar, since a failure discards its classes. A node shares a candidate only after it has loaded it, and does not retry one that has failed. A withdrawal interrupts a provider that blocks. In the case, 25 such deployments failed, and no node exited.
- **Cost:** a deployment takes two loads in sequence.
- **Remainder:** an initializer that first runs in a handler is still not stopped, and a provider that loops without allocating keeps its thread.
- **Tests:** `DeployCommandTest`, `LiveDeploymentTest.candidateThatFailsOnTheFirstNodeIsLoadedOnceAndReachesNoOther`, `DeployedVersionTest`. `StopTest.stopStrikesInAClassInitializer` shows the first remainder, as an expected failure.
