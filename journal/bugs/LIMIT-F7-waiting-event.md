# LIMIT-F7: an accepted event made its client lag

**Found by** a model tester, on a real node. While one HTTP event waited for a paused key, 83 to 95 of another key's 100 firings were incomplete.

**Cause.** A single event's only answer is its outcome, so the client reported it as unaccepted until then.

**Fix.** The leader notifies the client when it has committed an event whose answer waits. The notification is an `InputsCompleted` with an empty producer name and the
request's id as the position, which earlier clients ignore.

**Rejected.** Submitting without a wait and repeating an accepted event sends its payload twice. Probing slow events doubles the requests exactly under overload.

**Cost.** One small frame per event that waits.

**Test.** `ClientPopulationTest.acceptedEventThatWaitsForItsOutcomeLowersNoWatermark`.
