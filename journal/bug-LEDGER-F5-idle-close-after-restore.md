# LEDGER-F5: an idle producer closes normally after a restore (open)

**Found.** By the independent history tester. A restore lost 800 of its 1,000 confirmed inputs. Only a warning said so. The next instance gets the right resume position.

**Cause.** A producer learns of its fence from the answer to an input. On closing, a refused position update is only logged.

**Options examined, none built.** Asking every partition on closing would make `close` wait for unavailable ones. It would also throw for an idle instance that a successor has fenced, which released programs do not expect: the protocol has one error code for both fences.

**Test.** `ResumePositionTest.idleInstanceFromBeforeARestoreFailsToClose`, an expected failure.
