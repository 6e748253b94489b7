# RECOVER-F10: one trusted copy beside empty replicas elected no leader

- **Found by** the independent tester of RECOVER-F5, as a lead. The documented restore did not serve.
- **Cause:** an empty replica does not vote, so the copy had no quorum.
- **Fix:** the first election excludes replicas without any data if a quorum would need them. It still waits for an answer from each, and an empty answer expires after 3 s. A replica that polls is no longer taken for empty, and campaigns only after the response, so two candidates never exclude each other.
- **Failed attempt:** at first, a copy that had only missed the election led again with the same recovery id once the others were empty. It now remembers that it has answered a poll, and then needs another command.
- **Tests:** `SoleCopyTest.trustedCopy*` and `copyThatMissedTheElectionDoesNotReuseItsRecoveryId`.
- **Cost and limits:** a copy that starts before a newer one is restored over a running empty node now serves. The procedure already restores all copies first.
