# THROTTLE-F2: a throttle of `submit` made the timers of an idle partition fire

**Found by** the independent audit of that change. It was never released.

**The change.** For [K8](K8-pings-under-overload.md), `submit` waited while a partition's unaccepted inputs exceeded what it accepts in 1.5 s, or,
with slow handlers, 12 MiB that the leader offered to spill.

**Symptom.** One thread sent a burst of 19 MiB to a slow partition, and pings to two partitions. Of 200 pinged timers, 96 fired, 45 of them on the
idle partition. Without the throttle, none did. The Kafka source showed it too.

**Cause.** The pings waited in the caller, where nothing announces them. The change's own load generator hid that, because it submitted each ping ahead of its
own backlog. A source that keeps its order cannot.

**Fix.** The throttle was undone. The audit's script then had 0 of 200. A larger window only moves the size of the burst that shows it.

**Test.** `InputAnnouncerTest.partitionThatIsBehindBlocksNoThreadWhileTheBufferHasRoom`.

**Cost.** K8 stays open for a producer whose buffer takes over 3 s to send.
