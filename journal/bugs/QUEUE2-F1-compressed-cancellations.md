# QUEUE2-F1: cancellations in a large compressed batch lost to complete firings

**Found by** a model tester of the fix of J16. Of 60 timers that were due after the batch's last byte, 24 fired with complete inputs. The code before that fix had 22.

**Cause.** A batch got its submit time once it was decoded. We had noticed that while fixing J16, and wrongly documented it as the body's arrival.

**Fix.** An encoded body gets its time at its last byte, as an `InputArrival`. Its keys are unknown, so the node's client delays its answers, as for a source: timers wait for up to 1 s, and then fire with
incomplete inputs. Only lowering the watermark would make a firing incomplete whenever any large batch arrives.

**Second find.** The first version took that time after the first slice. On real nodes of a loaded machine, with timers from 20 ms after the last byte on, 12 of 240 still fired with complete inputs,
11 of them in the node's first such request. With the time taken before the first slice, none did.

**Tests.** `HttpConnectionTest.otherConnectionIsAnsweredWhileALargeCompressedBodyIsDecoded`, `StagedInputTest.announcedInputCancelsATimerThatIsDueBeforeItsKeyIsKnown` and `inputThatStaysAnnouncedLeavesFiringsIncomplete`.

**Cost.** All timers wait while such a body is decoded, for at most 1 s. One that is refused for overload makes firings incomplete. So did an [invalid one](CONN7-F2-invalid-compressed-body.md).
