# Submit times and the input watermark

## Problem

Inputs were ordered with timers by their arrival. Three patches made up for inputs that arrive late: grace periods backdated
everything after an outage, producers announced each buffered input, and spills moved the queue into inboxes. They gave wrong
answers in both directions ([CHAOS-F1](bugs/CHAOS-F1-handover-under-overload.md), [K8](bugs/K8-slow-resend.md)).

The checkers got the [contract](../docs/guarantees.md#timers) first. The old engine then failed it, with every firing claiming complete inputs:

| check | old engine | new engine |
| --- | --- | --- |
| `bin/simulate`, from seed 1 | violations in 143 of 200 seeds, of both directions | none in 300 seeds |
| `bin/chaos kill --seed 43002` | 9,751 of `TIMER_ORDER` at 15,000 events/s | none at 50,000 events/s |

The first figure overstates the old bugs. The checker then had a mistake of its own: it took the last submission of a repeated
single event instead of the first. With that mistake and without an exception for stalled producers, the new engine failed 74 of 200 seeds.

## Which keys have earlier input

| option | cost | verdict |
| --- | --- | --- |
| An index of announced keys on the leader | Per buffered input: a hash, about 11 bytes on the wire, 14 bytes and a sort on the leader. It took 15 to 18% of the rate whenever producers lagged. A new leader needs every buffer announced again | The old design. Deleted |
| **Ask lagging clients about the due keys** | Per firing: 8 bytes and one map lookup for each lagging client. Nothing on the leader per input | Chosen |
| The same, with a scan of the buffer per query | Up to 500,000 inputs per query | Not built. The client indexes its buffer instead, and only once it is asked |

Asking loses if firings times lagging clients exceed the buffered inputs: a million timers and 100 lagging clients send 800 MB.
An overloaded partition has to spend its time on input, which is when announcements cost most, so we accept that.

A round trip per page of 512 hints would take 16 s for 40,000 timers at 200 ms. A cursor therefore reads up to 32 pages ahead while
it waits. `TimerBurstTest` has that case, with 20 lagging clients.

## Decisions

| question | choice | rejected |
| --- | --- | --- |
| Push or pull | The leader asks, every 0.5 s and when timers are due. An answer covers everything before the query was sent, without any clock | Reports every 200 ms would make every timer that late, or would have to promise the future |
| What a client reports | Its oldest *unaccepted* input. That stays true under any leader and in any order with batches | Its oldest unsent input, which a refusal or a new leader makes false |
| Whose clock | The client's monotonic clock. The node bounds its offset per connection, from pings and answers | Ages, which grow unnoticed in a paused node's socket. The partition's time, which can jump |
| Whom a new leader waits for | The clients in the log | A fixed wait: too long after a planned handover, and silent about a client that never returns |
| How a key waits | Its hint stays in place, and a list in memory returns to it | Moving the hint by 0.5 s: a key that waits for 20 s would cost 40 writes, with priority over the input that it waits for |
| An outage | It holds the watermark, for HTTP callers and messages that still retry | Delaying the timers too. Without backdating, the late input fires its timer anyway |

## Wrong guesses

- **Any 3 s of refusals is a stall.** With 20 clients, a full request queue refused some for longer, and only 23,648 of 36,000 firings were timely and
  complete. Only a quota's refusals count now.
- **Registering with the first producer's session is early enough.** A client that died right after the opening was unknown. It now registers before it opens.
- **An inbox item's stored watermark is good enough for a firing ahead of it.** An independent audit found 496 of 497 firings of a busy key incomplete on
  a healthy cluster: the next input always came before the clients' next answers. Such a key now waits for those answers unless a client lags, and the
  firing reads the submit times in its inbox (`HealthyWatermarkTest`).
- **The watermark can use strict lower bounds.** Then an input just after the due time may always be from just before it. It now shares the submit
  time's upper bound if the clock samples are within 50 ms.
- **A client that does not answer for 3 s is cut off.** On a machine with a load average of 140 to 250 on 32 cores, the full `operator` scenario had 65,363
  violations of `TIMER_ORDER`. The nodes' logs showed the live client as silent every few seconds. Its event loop got a fifth of a core, and the queries
  waited behind seconds of acknowledgements, because [credit](credit.md) took that queue for a long round trip and raised the window. The window now keeps
  the response time outside the leader's queue at 1 s, and the same seed had 4 violations. Counting the silence from the unanswered query, instead of
  from the last answered one, had not been enough by itself. A first limit applied at any response time, and slowed bursts on a healthy cluster (`CreditTest`).
- **Receipts show all of a key's inputs.** A dead letter leaves none, but a timer can wait for it or be fired by it. The checker now allows for that, and
  for a timer that waited for a buffered input until another sender fired it.

## Full scenarios

Single runs on 16 shared cores, at a load average of 130 to 330 on 32. The other scenarios were not run in full.

| scenario | seed | events/s | result |
| --- | --- | --- | --- |
| `kill` | 43002 | 50,000 | passed, before the limit on the window |
| `operator` | 43104 | 50,000 | 4 of `TIMER_ORDER` and 35 of `TIMER_DEADLINE`, before the checker allowed for dead letters, which is a likely but unproven cause. The load did not catch up |
| `operator` | 43104 | 25,000 | passed |
| `interfaces` | 43103 | 25,000 | **6 of `TIMER_DEADLINE`**, none of `TIMER_ORDER`. The three printed timers were 5.6 to 6.1 s late, while the producer was 20 s behind after a restart of all nodes. Not traced. The checker sees neither a key's wait for a call, nor the buffer of the Kafka source |

## Second design

Testers broke the first design on healthy clusters in a dozen ways, with two causes. Each firing waited for fresh answers from all clients, including those that arrived
meanwhile ([LIMIT-F3](bugs/LIMIT-F3-arriving-clients.md), [F4](bugs/LIMIT-F4-timers-of-one-key.md), [F12](bugs/LIMIT-F12-long-inbox.md)). And a client counted as caught up unless it said otherwise
([LIMIT-F1, F2](bugs/LIMIT-F1-F2-unsent-http-lines.md), [CONN-F4](bugs/CONN-F4-stalled-source.md)). The leader still asks, and nothing is announced or spilled. No frame or row has changed its format.

| question | choice | rejected, by reasoning and not by measurement |
| --- | --- | --- |
| Whom a timer waits for | The clients that were registered at the last round before its lookup, and later ones that have reported earlier input | The oldest input's time in the registration: a new frame, for a window of one round trip. A fixed allowance for new clients: under steady arrivals, every timer is that late |
| How partitions share evidence | A report can say that the client holds nothing at all. The connection keeps it for every partition of the node, and they await each other's queries | One query for all partitions of a busy client: each answer would cost a pass over every partition's queue. Leases, which promise the future |
| How that is negotiated | It is a source time of the maximum less 1, which an earlier node takes for no lag, and an earlier client never sends | A new tag, which closes an earlier node's connection |
| The rate of queries | 10 ms per active client and partition, and 1 ms per idle client and node, up to 0.5 s | A constant interval, whose cost grows with the clients without a bound |
| A round's cost | A pass over the clients at most once per millisecond and 200 clients. A lookup below the release time takes no pass | A heap by accepted time, which would still need passes for silence and heartbeats |
| Where input gets its time | `StagedInputs`, for single events and HTTP requests alike, indexed only when a query meets them | An entry per line from the start, which every HTTP batch would pay for |
| A source's evidence | The leaders' end offsets, once the source has passed them. The client holds its answer back until then | "Caught up" that expires after 1 s: the first second of every stall would be complete. The last poll's time: an empty poll does not show that a broker answered. Backdating records, which changes the order |

The measurement had one node with 12 partitions, 1,000 idle clients, 40 arriving per second, a round trip of 100 ms and 250 timers. The node, the clients and the delaying proxy shared four cores
of a busy machine. The runs did not alternate, and had different neighbors on those cores. `fleet` was not measured.

| build | also on those cores | median lateness | maximum | incomplete | node's CPU with only idle clients, in cores |
| --- | --- | --- | --- | --- | --- |
| second design | nothing | 584 ms | 642 ms | 0 | 0.29 |
| second design | a simulation test | 616 ms | 936 ms | 0 | 0.25 |
| second design | a build and the simulator | 1,087 ms | 2,278 ms | 0 | 0.20 |
| `103c1311` | a build and the simulator | 3,984 ms | 10,149 ms | 194 | 0.47 |

300 simulator seeds from 8,800,001 had no violation. Of the seven earlier failing seeds, 7700811 (timers 5.1 and 6.6 s late), 7702555 and 7703029 (an input behind a watermark) still fail, and are not traced.

The delay still grows with the idle clients up to the heartbeat, which 500 of them reach. With queries, either that delay or their rate has to grow.

Wrong guesses:

- **A shared report only answers queries.** A partition that never needed to ask, because the others kept its evidence fresh, would have gone on awaiting its first answer, and forgotten a healthy client.
- **A key can keep its page's lookup.** 2,048 busy keys from as many pages would hold a million key names. Each keeps only its own part.
- **Acceptance can free a batch's per-key window too.** One blocked key would then take all slots. It frees only the batch's slot.
- **A simulated script that crashes after opening a producer shows LIMIT-F3.** It passed on the old code, because it died before its link was ready. It now reads a key first, as the real script did.

[Messages between keys](message-watermark.md) joined the watermark later, and those seeds were [traced](bugs/SEED-F1-late-timers.md).

## What cannot be fixed

A client that the partition does not know, or input that has not reached a client, looks like silence, and a silent key's timer must fire. A crashed
client cannot be told from one that is cut off, so it is forgotten after a minute. Both are limits in the manual.

An inbox is ordered by admission. If another producer's later input reaches the key first, the timer has to fire ahead of it, or that input has to wait
for a lagging producer. The contract chooses the former, and the firing is incomplete.
