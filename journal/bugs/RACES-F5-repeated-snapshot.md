# RACES-F5: an installation of over 10 s repeated its snapshot without end

**Found by** the independent audit of races.

**Symptom.** A follower whose installations took 13 s got six snapshots in 90 s, and never caught up.

**Cause.** The receiver was silent while it installed. The sender gave up after 10 s, and stopped retaining the log.
Likewise, it stopped after 120 s of catching up, even if the follower was gaining.

**Fix.** After the last chunk, the receiver sends an empty credit at each tick, which older senders accept too.
The sender waits for up to ten minutes, because a hung follower must not fill the leader's disk. After 10 s, that
wait no longer counts toward the limit of transfers. The 120 s restart if the follower has reduced its lag.

**Tests.** In `SnapshotTest`: `oneSnapshotSufficesIfInstallationExceedsSilenceTimeout`,
`oneSnapshotSufficesIfCatchUpExceedsItsTimeout` and `logIsReleasedIfInstallationNeverEnds`.

**Cost.** A slow follower makes its leader retain more log.
