# CONN4-F1 to F3: partitions forgot a healthy client

**Found by** a model tester, on real nodes with slow and half-open links. Between a seventh and two fifths of the client's timely cancellations then lost to firings that reported complete inputs.

| id | trigger | cause |
| --- | --- | --- |
| F1 | An idle client is paused for over 63 s | Its node's partitions share one query. All forget the client, and the late answer registers it only with the one that had asked |
| F3 | A planned handover, on a link with 0.3 s of delay | The client drops the query of the partition that has moved. The others had joined that query, and asked nothing more |
| F2 | An abandoned connection delivers one late frame, and stays open | That frame made it the client's connection, and all queries went there |

The kind is that a partition waited for an answer which nothing obliged the client to send.

**Fix.** A partition whose joined query has no answer for a heartbeat sends its own. Each query goes to all open connections of the client. So a forgotten client always has a query of each partition in its socket, and
its answers register it again; if the connection ends instead, it registers by itself. Both changes are in the node, so they also protect clients of `103c1311`.

**Rejected.** Registering periodically costs a request per client and partition: 24,000 a second for 1,000 idle clients and 240 partitions at 10 s. A first version sent one last query when it forgot a client. That fixed F1, but left F3 with a
minute of incomplete firings.

**Tests.** `BufferedInputTest.idleClientIsKnownToAllPartitionsAgainAfterAPauseOfOverAMinute` and `clientIsStillQueriedWhileItsAbandonedConnectionStaysOpen`.

**Cost.** An idle client that takes over 500 ms to answer is asked by each partition.
