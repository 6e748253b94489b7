# RECOVER-F10 and MIRROR-F1: one trusted copy beside empty replicas elects no leader

- **Found by** the independent audit of RECOVER-F5, as a lead. The restore procedure read as if such a copy served.
- **Cause:** an empty replica does not vote, so the copy has no quorum. Nothing is lost, and `status` names `force-recover`.
- **Attempt, undone:** the first election excluded empty replicas if a quorum needed them. At first, a copy that had only missed the election
  led again under the same recovery id. With that corrected, the independent audit of the manifest mirror found MIRROR-F1: a replica that had
  crashed while catching up still counted as being in its first election. When the other two later started with empty directories, it served
  without any command, and without 40 of 40 events. That is worse than waiting.
- **Result:** the wait stays, because an empty directory may be an unmounted volume. The procedure now names `force-recover` for this case.
- **Tests:** `SoleCopyTest.trustedCopyBesideEmptyReplicasNeedsAForcedRecovery` and `copyThatMissedTheElectionDoesNotReuseItsRecoveryId`.
  Two tests of RECOVER-F5 that were written with the attempt now also run that command.
- **Cost:** none.
