# Failing seeds after the last fixes

Seeds 1,300,001 to 1,320,000 of `e8d22d81` had seven failures. None lost or repeated anything. Neither kind was traced to its end.

| seeds | checker | observation | probable cause |
| --- | --- | --- | --- |
| 1303308, 1305068, 1306027 | `TimersTimely` | A timer was 5.0 to 6.1 s late, without an election. In the two that we counted, the cluster ran under 60 handlers per second, and was over 4 s behind its producers | K1 |
| 1307896, 1307902, 1310045, 1315724 | `FailuresHaveCause` | A call reached its deadline early, and paused its key. Each run had clock jumps | K10 |
