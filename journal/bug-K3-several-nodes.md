# K3: one input can stop several nodes

Known from the documented limits. Two of its causes are fixed, and three are open.

| cause | result |
| --- | --- |
| An exit through a method handle | Fixed: the rewriter replaces the handles of `findStatic`, `findVirtual`, `unreflect`, `bind` and constants. `ContainmentTest` has two cases |
| The node exited at 8,192 abandoned runs | Fixed: those key types wait, and the others continue (`RunAdmissionTest`). The cost is that they need a restart, which the exit used to cause |
| Runs under 100 ms are not counted | Open: `QuarantineTest.inputThatEndsEachLeaderAtOnceIsQuarantined` is an expected failure |
| Service functions are not counted | Open, and not attempted |
| Leadership is lost before a quarantine commits | Open, and not attempted |

Counting short runs needs a commit before every run. Even then, a successor cannot tell a run that ended its leader from
one that ran during a power cut, so it must either run the input, or pause innocent keys at every failover. Counting can
therefore end a series of crashes, but cannot keep a majority. That needs handlers in another process; see
[containment](containment.md).

All service function threads had one name since they became platform threads, so a native crash would have been
attributed to every running function. They are numbered now.

## Tests that had been loosened

`ContainmentTest` killed all nodes after the loop inside the JDK. It now waits until that loop has ended by itself, and
requires that at most one node is lost up to then. The scenario `poison` again allows 90 s for pausing a message loop. With
its quota of 256 MiB and no other load, three nodes on four shared cores took 18.7 s.
