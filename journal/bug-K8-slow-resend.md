# K8: a ping in a producer's buffer did not cancel its timer (partly fixed)

**Found by** the developers, and on real processes by the independent tester of histories.

**Symptom.** After a full restart, 20 of 20 timers fired before pings that were submitted 4 s early, behind 60,000 inputs of 0.2 ms.

**Cause.** A producer sends its next batch only when an earlier one has run, so slow handlers stretched the resend beyond the grace period.

**Fix.** Once a request has waited 250 ms in a grace period, inputs are spilled into the inboxes without running until it ends.
The resend then takes only as long as storing it.

Overload had the same effect: producers that were behind kept the queue full, and 290 of 600 pings of another client did not get
through in 30 s. Large requests are now refused at three quarters of the limit.

**Test.** `TimerTest.largeBatchesLeaveRoomInTheQueueForAPing` and `TimerOrderTest.slowHandlersDoNotKeepAResendFromEndingInTheGracePeriod`. The open part has an expected failure,
`TimerTest.inputOfAProducerThatReconnectsAfterTheGracePeriodCancelsItsTimer`.

**Still open.** An input that reaches the partition after the grace period, or that overload keeps out until the due time.
For a producer that is not connected, no fix is possible: the partition cannot tell its key from a silent one, whose timer has to
fire within 5 s. Extending the grace period while any producer is behind breaks that promise too. A connected producer could
announce the keys in its buffer; that needs a new message, and memory for all producers' buffers on the leader. It was not built.

**Cost.** A spilled input is written twice. Inboxes can take up to a quarter of `limits.backlog` that way.
