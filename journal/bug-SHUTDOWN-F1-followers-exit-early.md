# SHUTDOWN-F1: followers exit without waiting for the leader (open)

**Found by** the independent shutdown tester. When all nodes got SIGTERM during 1,000 calls with responses of 900 KB, the
followers exited after 0.4 to 0.8 s. 325 calls ended as unknown and 430 were repeated, against CALL-12. No at-most-once request was
repeated.

**Cause, by reading.** `GracefulShutdown.tick` treats the absence of reports as permission to exit. The first report must arrive
within 100 ms, and later ones within 500 ms. Reports queue behind log entries, and `OutboundLink.sendApplicationMessage` drops them
above 8 MiB.

**No fix was tried.**

**Expected failure.** `ShutdownDeadlineTest.followersWaitForALeaderWhoseFirstReportIsDelayed` models the queue as a delay of 110 ms.
The scenario passes without the delay, and if only the leader stops. It does not cover dropped reports.
