# K8: a ping in a producer's buffer did not cancel its timer (closed)

[Submit times and the input watermark](../input-watermark.md) have since replaced the mechanisms and tests below.

**Found** during development, and on real processes by the independent audit of histories.

**Symptom.** After a full restart, 20 of 20 timers fired before pings that were submitted 4 s early, behind 60,000 inputs of 0.2 ms.

**Cause.** A producer sends its next batch only when an earlier one has run, so slow handlers stretched the resend beyond the grace period.

**Fix.** Once a request has waited 250 ms in a grace period, inputs are spilled into the inboxes without running until it ends.
The resend then takes only as long as storing it.

Overload had the same effect: producers that were behind kept the queue full, and 290 of 600 pings of another client did not get
through in 30 s. Large requests are now refused at three quarters of the limit.

A ping in the buffer of the very producer that was behind still came too late: 13 of 135 in 30 s at twice the capacity. From format 3 on,
a producer that is 200 ms behind announces the position and key hash of each buffered input (`InputAnnouncer`, `Announcements`). That counts as
the input's arrival. A later timer waits for it for up to 3 s, while the queue is spilled, so that the producer can send its buffer.

| option | verdict |
| --- | --- |
| Wait without a deadline | An input that cancels nothing would delay a timer by the whole buffer. Not run |
| Send the ping ahead of the buffer | One position per producer no longer identifies duplicates. Not run |
| Always spill while a timer waits | With trivial handlers, throughput fell from 183,000 to 42,000 events/s, and a timer was 5.4 s late |
| Spill only if handlers are slow | Chosen. [K1](K1-timers-behind-input.md) has the measurements |

**Test.** `BufferedInputTest`, `AnnouncementPageTest`, `TimerTest.largeBatchesLeaveRoomInTheQueueForAPing` and
`TimerOrderTest.slowHandlersDoNotKeepAResendFromEndingInTheGracePeriod`. The first and third classes have an expected failure each.

**Left open then.** [A later attempt](K8-pings-under-overload.md) fixed some of these.

- For a producer that is not connected, no fix is possible: the partition cannot tell its key from a silent one, whose timer has to
  fire within 5 s.
- A buffer that cannot be stored within 3 s, or in an eighth of `limits.backlog`. Only running the input shows whether it cancels the timer, so one
  of the two promises has to give way. With trivial handlers and a full buffer of 128 MiB, 29 of 585 such pings were too late.
- A single event that overload refuses is not announced. Neither is anything before format 3.

**Cost.** A spilled input is written twice. Inboxes can take up to a quarter of `limits.backlog` that way, so backpressure reaches a producer later.
A timer can be 3.5 s late because of an input that does not cancel it. An announced input takes 14 bytes on the leader.
