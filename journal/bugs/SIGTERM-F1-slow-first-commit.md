# SIGTERM-F1: on very slow links, a shutdown abandons answered calls (open)

- **Found by** the independent audit of the shutdown fixes. 120 responses of 900 KB arrived for 24 partitions, on links of 2.5 MB/s. In three runs, 12 to 21 calls ended as unknown, and 7 to 15 were repeated. `3f50a6f` had 41 and 47 unknown ones.
- **Cause, by reading:** past the service timeout, a shutdown waits only if a result has committed in the last 3 s. Partitions share a link, so a commit can take longer although bytes flow. This is what the fix of SHUTDOWN-F2 leaves.
- **Considered, and not tried:** counting sent bytes as progress. That exceeds the promised duration of a shutdown further, as AUDIT-F5 already does.
- **Test:** `ShutdownDeadlineTest.resultsCommitBeforeTheExitIfTheFirstCommitOutlastsTheServiceTimeout` is the expected failure.
