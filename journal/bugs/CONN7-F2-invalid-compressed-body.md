# CONN7-F2: invalid compressed requests made every firing incomplete

- **Found by** a model tester of the fix of [QUEUE2-F1](QUEUE2-F1-compressed-cancellations.md), whose regression it was.
- **How it showed:** one client posted 21 bytes of compressed, malformed JSON every 2 s. 200 of 200 timers, on all partitions, fired with incomplete inputs.
- **Cause:** a compressed body is announced before its keys are known, and any end without events counted as a refusal that the sender will repeat.
- **Fix:** a failure that is not transient ends the announcement with an empty list of events.
- **Cost:** none.
- **Tests:** `HttpConnectionTest.invalidCompressedBodyIsRejected` and `StagedInputTest.announcementThatEndsWithoutEventsLeavesFiringsComplete`.
