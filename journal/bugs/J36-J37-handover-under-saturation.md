# J36, J37, REVIEW-L9: handovers and moves starved under saturation

**Found by.** CI, and a model's review of the design.

**Symptom.** After a cut, a node of a saturated cluster never led again. A drain could wait for its learner without end.

**Cause.** Where checkpoints limit a partition, its followers were no faster than its leader, so a backlog never shrank. A target also had to be
free of lag for 3 s, and nothing slowed the input meanwhile.

**Fix.** A follower that mostly waits for checkpoints takes larger ones. After 5 s, a saturated leader hands over as soon as the target has no
backlog, and slows its clients for up to 5 s. See [the design](../handover.md#handovers-under-saturation).

**Test.** `SaturatedHandoverTest`. The short scenarios keep their load while they wait for a handover or a move.

**Cost.** A target that never catches up costs its partition 5 s of input after 1, 2, 4 and then every 8 minutes. A replica that is catching up
can exceed a small share of `limits.dirty-state`, up to 1 MiB. From format 5, a pong carries the duration of the sender's checkpoints.
