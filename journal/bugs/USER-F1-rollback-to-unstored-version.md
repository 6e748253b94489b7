# USER-F1: after a rebuild, a rollback and a restart, no partition served

- **Found by** a model tester who followed the tutorial: `mvn package` in place, `deploy`, `deploy rollback`, and a restart.
- **Cause:** a node read its configured jar by path at the first deployment, found the new build there, and only logged that. It still reported the version as loaded, and a rollback needed only one such node.
- **Fix:** a node copies its configured jar to `configured-application/` at its start. It reports a version as loaded only once its bundle is durable, and a rollback needs a majority of such nodes.
- **Rejected:** only refusing the rollback, which would fail the tutorial's own steps. Reading the open jar later fails if the build overwrites the file in place.
- **Cost:** one copy of the configured jars per node, written in the background once per version.
- **Test:** `DeployCommandTest`.
