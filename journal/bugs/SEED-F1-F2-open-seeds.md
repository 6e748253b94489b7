# SEED-F1 and SEED-F2: simulated timers that are late or overtaken (open)

Model testers found these with `bin/simulate`. None is traced, and none has a test, since a seed repeats only at its commit.

| seeds | commit | violation | lead |
| --- | --- | --- | --- |
| 7700811, 7702555 | `fbcda552` | A timer is over 5 s late without a fault | The other four seeds of `103c1311` pass, which proves nothing, because the schedules changed |
| 5083 | `19d89fae` | A timer is 10 s late during a split's copy | With entries of 256 bytes, the copy's throttle allowed 82 runs in 12.8 s, and only four were timers. The paged import may lengthen the copy |
| 27011779 | `3d97b67a` | A timer of an idle key is 5.6 s late | The only violation of seeds 27011000 to 27011999. Whether the commit rounds contribute is unknown |
| 7703029 | `fbcda552` | An input runs after a firing whose watermark covers it | It may be the checker's error J43 |
| 9300007 | `b17a136c` | The same | |

Seeds 910001 to 910600 had no violation, shortly after `b17a136c`.

At `3d97b67a`, seed 27012494 also has a timer 6.6 s late. Seed 27012357 ends the simulator itself: `HealthMonitor.findNeedlessElection` has no settled leadership for a partition
of the placement. Whether that is the checker's error or a partition without a leader is not traced.
