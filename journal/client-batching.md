# Batching and failover in the client

## The problem

One client process has to submit 600,000 events/s of 200 bytes on two or three cores, add no delay
when it is idle, and send batches large enough that a node's cost per request does not matter. A
fixed linger cannot do both of the last two.

## When a batch leaves

Three rules were built, by changing two constants in `PartitionSender`:

- **single**: one batch in flight per partition. Its answer collects the next one.
- **eager**: up to four in flight, each sent as soon as there is one input.
- **adaptive**: up to four in flight, but with `n` in flight the next must hold `n` × 64 KiB.

They ran against three stub nodes in another process, which decode each batch and answer it after
5 ms: 12 partitions, one submitting thread, a callback on every future, a pre-touched 2 GiB heap, 4 s
of warm-up and 5 s of measurement. Each cell is the range of three alternated runs. The 32-core
machine was shared, at a load average of 34 to 65, so the tails say little.

| rate | rule | inputs per batch | client cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 10,000/s | single | 4.9 to 5.1 | 0.22 to 0.28 | 8.5 to 8.7 | 12 to 15 |
| | eager | 1.5 to 1.6 | 0.41 to 0.50 | 5.6 to 5.8 | 9 to 11 |
| | adaptive | 4.8 to 5.4 | 0.23 to 0.33 | 8.5 to 9.0 | 12 to 15 |
| 600,000/s | single | 388 to 640 | 1.12 to 1.31 | 10.0 to 12.7 | 16 to 144 |
| | eager | 101 to 137 | 1.14 to 1.22 | 8.3 to 10.7 | 15 to 24 |
| | adaptive | 225 to 262 | 1.16 to 1.20 | 7.8 to 9.3 | 13 to 23 |

Adaptive was chosen; [scaling](scaling.md) later limited its wait to 5 ms. Under light load it sends a third of eager's requests, with about half the client
CPU, and it pays for that with half a round trip. Under heavy load it pipelines,
which single cannot: one batch of 512 KiB per round trip caps a partition. Where round trips are long
and load is light, eager would be the better rule. A comparison on a real cluster was started and
abandoned, because other work on the same cores dominated its figures.

## The cost of a submission

A submission hashes its key, and takes one lock to get a position and enter its partition's queue. It
wakes the event loop only when that queue reaches a threshold that the loop has left there, so under
load the answers drive the sending. The settled position is a minimum over all partitions, and is
computed once per 50 ms tick; a stale value only makes a restarted producer resend more.

At 600,000/s the whole process used 1.9 to 2.0 µs per event. Unthrottled, one thread reached 510,000
to 900,000/s in four runs, and four threads 580,000/s in one, on the same busy machine. Most profile
samples were on the event loop, where it first touches the futures and inputs that another core wrote.

What went wrong: the first runs had no pre-touched heap, and two of five at 600,000/s never recovered
from their warm-up, with a p50 near 500 ms. A full buffer holds about 270,000 inputs of five small
objects each, and G1's young pauses then took 70 to 150 ms, against 5 to 8 ms with an empty one.
Encoding inputs into the batch's buffer at submission would remove most of those objects. It was not
tried.

## Inputs that wait behind a blocked key

Their final outcome arrives as a notification, which a failover loses. The producer then asks by
sending them again. It has dropped their payloads, to save memory, so the query names the highest
accepted position as its previous one: a partition that lacked the inputs would refuse the batch,
instead of applying empty events.

## Detecting a failed leader

Closing a connection after 0.5 s of silence would turn every long collection pause into a resend of
all batches in flight. Instead, silence only starts metadata polls of the other replicas, and requests
move when a higher term names another leader. The client is connected to every node, so the new
leader's notification normally arrives first. A connection is replaced only after 3 s.

Three real nodes, a producer at under 10,000 events/s, and the longest latency of any event:

| fault on a leader's process | four runs, ms | when the node returned, ms |
| --- | --- | --- |
| `SIGKILL` | 476, 491, 492, 538 | 40 to 53 |
| `SIGSTOP` for 3.5 s | 639, 752, 764, 829 | 20 to 45 |

Meanwhile three consumer instances with one cursor store joined, left and threw after committing. All
467,068 emits took effect once, in order.

## Anonymous producers

Two designs were written. In one, the producer has a partition allocate its epoch, opens all the
others, and renews them hourly. That makes opening depend on one partition, and a renewal after an
expiry would hide the loss of a position. In the one that was kept, the name is random, so epoch 1
needs no allocation. A partition is opened on first use, and again after an idle hour, when no input
is outstanding.
