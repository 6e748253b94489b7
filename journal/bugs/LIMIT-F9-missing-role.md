# LIMIT-F9: a missing role looked like a dead cluster

**Symptom.** With a producer's token, a model tester's `status` reported 0 of 12 partitions serving, and `deploy` hung.

**Cause.** `ClusterAdmin.queryNodes` ignored every failure, so a node that refused counted as silent.

**Fix.** `FORBIDDEN` fails the query with `ACCESS_DENIED`, which names the role.

**Test.** `SecuredClusterTest.statusNamesAMissingRole`.
