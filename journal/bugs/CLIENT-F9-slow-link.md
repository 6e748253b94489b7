# CLIENT-F9: a consumer on a slow connection received nothing

**Found.** By the independent client audit. At 1 Mbit/s, the client reconnected every 3 s, and repeated the
same fetch.

**Cause.** Only a complete frame ended the silence of a link. A slow upload had the same effect, since pings
queue behind it.

**Fix.** A connection reports an incomplete frame that keeps arriving. The client counts that as an answer,
and a node answers it with a notification, which older clients ignore.

**Test.** `NettyNetworkTest.reportsAFrameThatArrivesSlowly`,
`RoutingTest.keepsAConnectionOnWhichAFrameArrivesSlowly`,
`StalledClientTest.answersAJavaClientWhoseFrameArrivesSlowly`.

**Attempts and cost.** Counting the bytes that the client's socket has taken would not do for uploads: its
buffer can hold many seconds of them.
