# J6: the watermark omitted input from before a client's registration

**Found by** a chaos run, after which the manual and the checker had exempted it, and by the simulator.

| trigger | cause | fix | test in `LateRegistrationTest` |
| --- | --- | --- | --- |
| A new client cannot reach the leader | The partition did not know it, so firings were complete | After 0.2 s, the client sends its registration to another node, which forwards it to the replicas | `clientThatReachesOnlyFollowersKeepsFiringsIncomplete` |
| A known client cannot reach the leader for a minute | It was forgotten, although it was alive | It relays its registration from 10 s on, which postpones its expiry | `knownClientIsNotForgottenWhileItHoldsInputAndReachesAFollower` |
| A client registers seconds after its first input (seed 9300007 of `b17a136c`) | Until its first answer it counted as complete up to its registration, and its inbox items kept that time | `RegisterInputs` carries the time of the oldest input | `registrationLowersTheWatermarkToTheOldestInput` |
| The request queue is full (seed 46001741 of an unreleased version) | The registration was repeated for 0.6 s while batches got in | Registrations have 8 MiB of their own | `fullRequestQueueRefusesNoRegistration` |

A registration is now answered after its commit. Only a client that holds input relays one, so an idle client behind a cut link delays no timer.

**Rejected.** Holding the first input until the registration has committed. `submit` would block while one partition is down, and the cancellation would be just as late.
Relaying at once: a relayed frame that arrives after a short-lived client has closed would register it again for a minute.

**Cost.** A commit per repeated registration. A client that is cut off from one leader with input for it delays that partition's timers once by 3 s, like any known client. The first three fixes need format 5.

**Still open.** A client that reaches no node cannot be told from one that has crashed. It is forgotten after a minute, or never known (`SlowClientTimerTest`, an expected failure).
The chaos runs therefore keep their exemption for an anonymous producer's first inputs. Named producers and the children of splits have lost it.
