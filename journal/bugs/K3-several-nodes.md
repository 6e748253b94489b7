# K3: one input can stop several nodes

Known from the documented limits. Six of its causes are fixed, and one is open. A model developer repeated the crash loop on real nodes.

| cause | result |
| --- | --- |
| An exit through a method handle | Fixed: the rewriter replaces the handles of `findStatic`, `findVirtual`, `unreflect`, `bind` and constants. `ContainmentTest` has two cases |
| The node exited at 8,192 abandoned runs | Fixed: those key types wait, and the others continue (`RunAdmissionTest`). The cost is that they need a restart, which the exit used to cause |
| `abort()` in native code | Fixed: [ARCHIVE-F2](ARCHIVE-F2-native-abort.md) |
| A planned handover between a verdict and the leader's next tick dropped the verdict | Fixed: the last entry passes it on (`QuarantineTest.plannedHandoverPassesOnAViolationThatIsNotRecordedYet`). The key's error then lacks the details |
| Runs under 100 ms are not counted | Fixed by [crash evidence](../crash-evidence.md), which has the figures and the cost. `CrashLoopTest`, `CrashSuspectsTest`, `RunningInputsTest`. `QuarantineTest.inputThatEndsEachLeaderAtOnceIsQuarantined` now reports each exit as a restarted node does, and also requires the pause |
| Service functions are not counted | Fixed in the same way |
| Leadership is lost before a quarantine commits | Open: `QuarantineTest.inputThatCrashesADeposedLeaderIsNotRunAgain` is an expected failure. The successor runs the input once more, and the count of lost leaders or the crash evidence then pauses it |

Counting short runs needs a commit before every run. Even then, a successor cannot tell a run that ended its leader from
one that ran during a power cut, so it must either run the input, or pause innocent keys at every failover. Counting can
therefore end a series of crashes, but cannot keep a majority. That needs handlers in another process; see
[containment](../containment.md).

A lost leadership needs a second fault. A native crash, while another input's loop inside the JDK was still filling a heap,
was repeated on a second node in one of ten pairs. These remedies were rejected by reasoning, and not built:

| remedy | why not |
| --- | --- |
| Send the verdict to the peers outside Raft | The successor starts its run at once, before the verdict exists |
| Also make the successor wait for its predecessor's run | It cannot wait for a paused or unreachable node, which is the usual case. Every slow key would wait at each failover |
| Catch a native `exit()` with an exit handler | The JVM's own exit runs that handler too, at a safepoint |

All service function threads had one name since they became platform threads, so a native crash would have been
attributed to every running function. They are numbered now.
