# MIXED-F11: a resend of format 2 still skipped lost events

**Found.** By the independent audit of mixed releases. After a restore, 336 events stayed missing if the
client was of `3f50a6f`, or if one node kept the cluster at format 2.

**Cause.** `OpenProducer` does not tell a client which partitions were recovered, so it takes the highest
settled position.

**Fix.** A partition that this release has recovered refuses `OpenProducer` for a name. The new client then
sends it `OpenNamedProducer` at any cluster format, and at format 2 stores its positions on all partitions.

**Test.** `ResumePositionTest.restoreAtFormat2RewindsTheResumePosition`,
`clientOfFormat2CannotResumeAfterARestore`. The latter replaces a test that expected the unsafe opening to
succeed.

**Attempts and cost.** An old client cannot be given a right answer: the wrong position comes from a partition
that was not recovered. Nor can the recovered one tell a new name from one that it has lost. So after a
recovery, named producers of older clients are refused for good, with the remedy. Refusing them on every
recovered partition would break the upgrade of a cluster that was restored long ago, so the partition's header
records which release applied the recovery. A partition that a node of the old release leads has no such
check.
