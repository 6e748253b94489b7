# LIMIT-F6: a window from cheap events stalled a partition's other clients

**Found by** a model tester. A producer sent cheap events, and then 10,000 of 3 ms each. Another client's event waited 8 to 15 s, and an HTTP batch of one line got 503.

**Cause.** Credit counts inputs, and a client learns their new cost only from an answer. By then the leader has the whole window, and runs it in order of arrival.
[Light senders](../light-senders.md) already passed that queue, but a producer's opening did not, and neither did a client with more than a few inputs.

**Options.** The first three were reasoned, and not built.

| option | why not |
| --- | --- |
| Let an idle window decay | The cost can also change in a steady stream, and a burst after a pause must take one round trip (`CreditTest`) |
| After a pause, send only one round trip's worth | At 2 µs per event and 10 ms, that is still 5,000 events |
| The leader refuses what exceeds the current credit | The batch that has begun is half of the window, and a client resends its batches as they were |
| **Time slices, once the oldest request has waited 300 ms** | chosen |

**Fix.** `QueueSlices` alternates 10 ms of the oldest request with 10 ms of the other connections' first requests, least served sender first. An overtaking batch can be interrupted too, since it may
have the same stale window. No request passes an earlier one of its connection, producer or keys.

**Tests.** `CreditTest.windowsFromCheapEventsDoNotDelayOtherKeys`: the other client's longest latency was 2.7, 7.9 and 8.2 s, and is below 0.7 s. In one run each on a real node, the HTTP batch got 503 before, and 200 after.

**Cost.** A queue that is this long is indexed by key, and scanned once per 20 ms.

**Still open.** An input waits for the earlier inputs of its own key, and so does the rest of its batch (`windowFromCheapEventsDoesNotQueueExpensiveOnesAheadOfOtherClients`, an expected failure). Passing them could fire a timer
ahead of its cancellation. A client's producers share one connection, and so do all HTTP requests to one node.
