# TIMER2-F1: a client that closed with unaccepted input left firings complete

- **Found by** a model tester who reviewed the input watermark's second design.
- **Symptom:** a node got SIGTERM while the last lines of an HTTP batch, which cancelled 20 timers, were still unaccepted. All 20 fired as the node exited, with `hasCompleteInputs()`, 2.6 s after their due time. After SIGKILL, and on `103c1311`, none was complete.
- **Cause:** LIMIT-F11's fix has a stopping node close its client, after a drain of at most 2 s. Closing unregistered at once, which discarded the staged inputs and the 3 s for which a refusal lowers the watermark. Any Java client that closed with unaccepted input did the same.
- **Fix:** closing counts all unaccepted input as refused. The client keeps answering queries until 3 s after its last refusal, and unregisters then. Staying registered was rejected: it delays all timers by 3 s, and leaves firings incomplete for a minute.
- **Cost:** such a close takes up to 3 s longer, within the same bound of 5 s. A client whose callers were only blocked closes at once.
- **Test:** `StagedInputTest.clientThatClosesWithUnacceptedInputLeavesFiringsIncomplete`.
