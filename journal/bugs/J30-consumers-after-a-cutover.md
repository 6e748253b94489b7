# J30: consumers read a split's child up to 3 s late

Known from the measurements of splits, by a model. In the simulator, the child's first emit took 2.84 s.

**Cause.** A cutover restarts the parent's leader within its term. The new one had an empty member list, and answered "incomplete" for 2.5 s, so no instance started a reader for the child. A deployment restarts the leader in the same way.

**Fix.** The leaders of one term share their `ConsumerGroups`. The time between them does not count towards a complete list, and each known instance gets at least 2.5 s to rejoin. Otherwise the first instance to return after a long interruption would take all partitions.

**Cost.** A crashed instance can stay listed for 2.5 s after a restart, which the incomplete list cost before. The delay of inputs at the start of the copy, which J30 also names, was not examined.

**Test.** `SplitConsumerTest`, which was an expected failure.
