# SHUTDOWN-F1: followers exit without waiting for the leader

**Found by** the independent shutdown audit. When all nodes got SIGTERM during 1,000 calls with responses of 900 KB, the
followers exited after 0.4 to 0.8 s. 325 calls ended as unknown and 430 were repeated, against CALL-12. No at-most-once request was
repeated.

**Cause.** `GracefulShutdown.tick` treats the absence of reports as permission to exit. The first report must arrive
within 100 ms, and later ones within 500 ms. Reports queue behind log entries, and `OutboundLink.sendApplicationMessage` drops them
above 8 MiB.

**Fix.** A link delivers in order, and carries a ping every 100 ms. `PeerHandovers` therefore expires a report only after four pings
without another one, unless the link is down or has been silent for 2 s. If the application has services, the start of the shutdown
counts like a report from each replication peer, at the position that the peer's messages had at that time. That also tolerates 0.5 s
between the signals. A backed-up link no longer drops reports. The protocol is unchanged.

**Tests.** `ShutdownDeadlineTest.followersWaitForALeaderWhoseFirstReportIsDelayed` and
`followersWaitForALeaderWhoseReportsAreQueuedBehindResults`.

**Cost.** With services, a node with connected peers exits up to 0.5 s later, plus the queueing delay of its inbound links, or 2 s later
if a peer has just become silent. That wait ends 1 s before the deadline.
