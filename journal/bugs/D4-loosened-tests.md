# D4: tests that were loosened after they failed

Found by the review of the test history.

| test | what was done | what it had hidden |
| --- | --- | --- |
| The simulator's smallest entry rose from 256 bytes to 2 KiB (`867b806`) | `RunConfiguration` is as before that commit | [K1](K1-timers-behind-input.md) |
| The heap check gained 32 bytes per input (`0b320af`) | Removed. Short runs also allow 24 instead of 32 MiB | [CI-F2](CI-F2-log-cache.md) |
| `HttpCluster` retried a stalled body (`6e0943c`) | The old test was wrong. A stall without a fault is now a violation; see [its file](D4-stalled-http-body.md) | Nothing so far |
| `ContainmentTest` killed its nodes after the loop inside the JDK (`a01e3aa`) | It kills none. It waits until the loop has ended, allows one lost node up to then, and restarts only nodes that have died | [K3](K3-several-nodes.md), which is open; see below |
| `poison` waited for a message loop's pause for as long as the inbox grew | `PoisonClient.awaitPaused` allows 90 s again. With the quota of 256 MiB and no other load, three nodes on four shared cores took 18.7 s | Nothing so far |
| The regression seeds may no longer reach their bugs (`72137f2`) | Confirmed: all three pass without their fixes. Each bug now has a scripted test | Two fixes had no effective test |

## Overlapping faults

The original `ContainmentTest` started the native crash while that loop still ran. With this order restored, the crash was
repeated on a second node in one of ten pairs, on three cores. Such a test would fail only now and then, so the order is
not restored. `QuarantineTest.inputThatCrashesADeposedLeaderIsNotRunAgain` scripts the presumed cause as an expected failure.

The restored test failed once: the loop's node was still exiting when the next case began, which therefore did not restart it.
The case now waits until that node is ready or has exited, so a late exit counts against the fault that caused it.

## Regression seeds

Each test was run with and without its fix.

| seeds | fix that was removed | test that then fails |
| --- | --- | --- |
| 1044527, 1099884 | `LogTrust` forgets the peer positions in a copied log | `DiskLossTest.restoredPeerDiscardsPositionOfABootWithAFastClock` |
| 1014597 | `DataLossFaults` ignores a recovery under an outdated placement | `DataLossFaultsTest` |

**Wrong guess: that the first bug's original scripted test still covered it.** It passes without the fix, because the first
boot after a disk loss is now numbered by the clock, which outdates earlier positions. The new test makes the earlier boot's
clock an hour fast.
