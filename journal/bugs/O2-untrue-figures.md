# O2: figures in `status` and the console were untrue

**Symptoms.** At 10 events/s the console showed 0 runs per second. During a service's outage it showed "Healthy" and "idle".

**Causes.** `LoadSampler` added to its count only at a sampled run, one in about 32, and each partition rounded its own rate.
The console read the services from the metrics of the node that served it, which may lead no partition with a call, and its
health ignored them.

**Fix.** Every run is counted, with one ordered store, and only a node's total is rounded. Each node answers `GetServices`,
and the report adds the samples up. That deleted the console's parser of Prometheus text. Figures that remain bounds say so:
the waiting calls, and totals while a partition does not serve.

**Rejected.** Putting the samples into `NodeStatus` would send them to the controller with every report. Carrying each
partition's rounding error into its next window is right on average, but 240 nearly idle partitions would jump together.

**Tests.** `LoadSamplerTest.countsEveryRunOfANearlyIdlePartition`, and
`ConsoleTest.serviceStateFollowsTheRecentAttemptsOfOtherNodes`.
