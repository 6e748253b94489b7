# HISTORY-F8: with an even number of replicas, a dead node was never replaced

**Found by** the independent history audit.

**Symptom.** With four replicas, none of a dead node's five was rebuilt within 60 s.

**Cause.** Among an even number of voters, a new replica's recovery needs a response from every one. The dead voter
was removed only after that replica's promotion.

**Fix.** In that case, the leader first removes a leaving voter that has been silent for 3 s, if a quorum is in sync.

**Rejected.** Accepting three of four responses: the fourth voter could lead, and commit with a forgotten acknowledgement.

**Test.** `ReconfigurationTest.recoveringLearnerReplacesOneOfFourVoters`.

**Cost.** Until the promotion, entries commit on two of three voters instead of three of four.
