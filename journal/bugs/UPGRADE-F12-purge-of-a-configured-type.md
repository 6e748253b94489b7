# UPGRADE-F12: `key purge-type` deleted a type that a node had

Found by the independent upgrade audit. A rollback had restored the type on a node that led no partition, and
the purge deleted 100 of 100 keys.

**Cause.** Only leaders checked their jars.

**Fix.** Every member must answer, and each checks its current jar and its other versions (`DeletionCheck`,
`DeletionGuard`).

**Other attempts.** The first fix read only the metadata of reachable nodes, which omits
`application.other-jars`. That check stays for nodes of the previous release.

**Test.** `MixedDeploymentTest`: the type on a follower, in its other version, and on an unreachable node.

**Cost and limits.** The command is refused while a member is down, until it starts or is removed.
