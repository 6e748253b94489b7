# Handing a partition to another consumer (S1, N8)

## Problem

A new owner claimed after a fixed 800 ms, while the old one could still have queued batches. Consumers without a
cursor store, with a handler of 100 ms, got 960 emits 981 to 1,170 times when they joined and closed gracefully.

## Options

| option | verdict |
| --- | --- |
| A longer delay | A handler can take any time |
| Store the owner with the cursor, and claim only after its release | Survives changes of leader, but an instance that stops during an unanswered claim is an owner that never releases |
| Each heartbeat lists the partitions that the instance holds | Chosen. It restates the whole truth every 400 ms, so nothing can leak |

An instance first lists a partition, and claims it once the answer shows no other holder. Of two instances that do so at
once, the later heartbeat sees the earlier one. A partition stays listed until its last batch is acknowledged.

A new coordinator has no list. Until every running instance can have sent a heartbeat, which takes up to 2.5 s, nobody claims,
unless the subscription was never claimed there. Before, a starting instance took all partitions from such a list.

The price: an instance whose handler hangs now keeps its partitions through a rebalance too.

**Test.** `ConsumerHandoverTest`, with handlers of 1 ms to 7 s, and with changes of leader. On three real nodes, 24 joins
and closes with handlers of 100 and 400 ms, and a restart of each node, delivered each of 5,592 emits once.

## Why a crash still repeats emits without a cursor store

Take two runs. In one, the handler performs its effect and the process crashes; in the other, it crashes just before the
effect. The cluster has received the same messages in both. So it either delivers the emit again, which repeats the effect in
the first run, or does not, which loses it in the second. Only a record that commits atomically with the effect tells the
runs apart, and that record is a cursor store. The same holds for an instance that is cut off, which the cluster cannot tell
from a crashed one. Such a consumer therefore repeats, never skips, and `(partition, sequence)` identifies each repeat.

The tutorial, the project template, the demo and the examples all use a cursor store.

## A close during an outage

A closing instance gave up its last acknowledgement after 5 s, so a restart of the cluster made a graceful close repeat emits. Without a cursor store it now waits for 5 minutes, as a producer's
`close` does by default. No timeout at all would hang a program whose cluster is gone for good. Continuing in the background after `close` returns would help only a process that does not exit.
The cost is that longer wait, for which `ConsumerHandoverTest.closeEndsARebalanceThatAnOutageHasInterrupted` has a new bound. Test: `closeDuringAnOutageRepeatsNothing`.
