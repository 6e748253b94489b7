# J41: the simulator allowed any elections while a replica was held as slow

**Found by** a model's audit of the checkers. No run had shown a missed bug.

**Cause.** After seeds 2000607 and 2001175, `HealthMonitor` suspended its check of a partition for as long as one of its nodes was held for a saturated log.
Leaders that flapped during a hold, or a hold that never ended, would have passed.

**Fix.** The start and the end of such a hold each allow elections for 10 s, like a change of the assignment. In between, the leaders must stay.
The hold's own length is not limited, because its cause may last. `SlowNodeTest` checks that it ends with its cause.
