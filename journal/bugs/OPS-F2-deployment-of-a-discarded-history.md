# OPS-F2: a returning node activated the deployment of a discarded history

- **Found by** a model tester, on real nodes.
- **How it showed:** after a restore or a recovery and a deployment, one old node started. Within seconds, all nodes ran the version that the operator had replaced.
- **Cause:** `PlacementMerger` kept the deployment with the higher sequence, also across timelines, whose sequences count different changes.
- **Fix:** a later timeline's deployment always wins.
- **Cost:** a deployment that only the lost nodes knew must be repeated.
- **Test:** `LiveDeploymentTest.lostNodeDoesNotActivateItsDeploymentInARecoveredCluster`.
