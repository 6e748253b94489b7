# K8: another client's later input lets a timer overtake an announced ping (closed)

[Submit times and the input watermark](../input-watermark.md) have since replaced the mechanisms and tests below.

**Found by** the independent history audit, without overload. The leader could send, but received nothing from its peers. A cancellation was submitted 450 ms before
the due time, and another client's event reached the key 30 ms after it. 20 of 20 timers fired, in three rounds, and none without that event.

**Cause**, from the code. Nothing committed, so the producer's batches stayed unanswered, and the cancellation was only announced. The later event entered
the inbox, and a timer that precedes a waiting input fires without regard to announcements. The followers received that entry, so the successor committed it.

**Not attempted.** A fix has to hold the stored input, and then insert the announced one before it. An inbox is ordered by position, and has no such operation.
The manual stated this exception already, but the known issues did not.

**Test.** `BufferedInputTest.laterInputOfAnotherProducerDoesNotLetATimerOvertakeAnAnnouncedInput` is the expected failure. A backlog keeps the ping unsent there.
