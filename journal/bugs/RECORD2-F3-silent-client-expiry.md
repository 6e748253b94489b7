# RECORD2-F3: each new leader restarted a silent client's minute

**Found by** a model tester, on real nodes. With splits after 25 s and 50 s, the watermark was still 80 s behind after 80 s.

**Cause.** A successor clamped the stored wait to the grace period, and then overwrote the row with it.

**Fix.** The row keeps the start of the silence. The timers' wait is still clamped, but the expiry continues, less the outage. A client always has the grace period to
answer a new leader. The row's format is unchanged.

**Test.** `ClientPopulationTest.changesOfLeaderDoNotRestartTheExpiryOfASilentClient`.
