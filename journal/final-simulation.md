# Failing seeds after the last fixes

Seeds 1,300,001 to 1,340,000 of `e8d22d81` had 17 failures. None lost or repeated anything. The table has the seven of the first 20,000, whose two kinds were not traced to their end.

| seeds | checker | observation | probable cause |
| --- | --- | --- | --- |
| 1303308, 1305068, 1306027 | `TimersTimely` | A timer was 5.0 to 6.1 s late, without an election. In the two that we counted, the cluster ran under 60 handlers per second, and was over 4 s behind its producers | K1 |
| 1307896, 1307902, 1310045, 1315724 | `FailuresHaveCause` | A call reached its deadline early, and paused its key. Each run had clock jumps | K10 |

Two later seeds were of other kinds:

- 1325846 was [SIM-F1](bugs/SIM-F1-removed-controller.md).
- 1322350 paused a key for a handler timeout that the simulator had not recorded. The run had in fact been detached for 94 ms, with a timeout of 50 ms. Its result arrived just
  before the leader's check, and the simulator records only runs that it has not yet completed. So the pause was right. The checker is unchanged.

Of the seeds 1,400,001 to 1,406,000 of `9e8e7b9a`, only 1402132 failed. Two calls reached their deadline early in a run with four clock jumps, as in the table's second row.
