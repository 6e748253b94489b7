# Pacing a key

The code that this entry describes is not on main.

## Problem

At twice the capacity, for 300 s on three machines, the p99 of timer lateness was 0.7 s and the latest timer 37.7 s. So the
scheduler kept up, and a few keys did not. `fleet`'s busiest calling key gets 0.3% of the events, and calls on one in 100: 8.5
calls a second at 288,000 events/s. It runs one at a time, and each waits for a commit, which is slow under overload. Its inbox
grew, and a timer runs after its key's earlier inputs. Nothing pushed back: the send window follows the wait for *admission*,
and an inbox admits at once.

`KeyPacingTest` shows the same without any overload. After 15 s at twice one key's capacity, its timer was 13.7 to 14.5 s late.

Two things made it worse. Beyond 256 inputs, the key became backlog, with a ninth of the time, so a key that fell behind got
slower. And it then blocked the head of the one run queue while the backlog had no credit. There are now two queues, and a key
runs 256 inputs as an obligation after each call.

## Options

| option | verdict |
| --- | --- |
| Let the timer overtake inputs that have waited for long | Covers every sender, and keeps the inputs durable. But a ping that arrived in time could no longer cancel its text, which is a promise |
| Refuse a batch that has an input for the key | Covers every sender. But one device that floods its key would slow a whole Kafka partition to that key's speed, and the delayed pings would fire the other keys' check-in timers. A refused producer also collects large batches, and one of 512 KiB is 2 s of this key's work |
| The same, only while the partition is overloaded | A generator's backlog gathers at its slowest partition, so the key's own partition often has no queue |
| Refuse the single input, as a full inbox does | The caller gets `NOT_APPLIED` for what is only a delay. Resending it inside the client needs the pipelined batches rebuilt |
| **The acceptance names an interval, and the client holds back that key** | Chosen. No other key waits. It cannot help a producer with source positions, whose order within a partition is fixed |

Only the last was built; the other verdicts are reasoning.

## The estimate

The age of the inbox's oldest input lags by the whole delay, so the leader multiplies the inbox's size by the key's recent time per
input. The interval equals that time at a delay of 0.5 s, and grows fourfold with each further 0.5 s. With a linear rule, n producers
of one key would settle at n times the target.

One slow call must not pace a hub: 150 ms for one input, times 750 waiting ones, would predict two minutes. So a key has no estimate
until it has worked on its inbox for 0.5 s without emptying it.

An answer without an interval only doubles the client's rate. Releasing everything would fill the inbox at each change of leader,
since the successor has no estimate yet.

## Positions

A partition takes a producer's inputs in order of position. Giving a held input a new position would invalidate a source position that
the caller has yet to submit. Instead, the inputs exchange their unsent positions. A flush then has to wait for both an input's
original position and its new one.

## What remains

If the excess lasts, something has to give: other keys, the inputs or the key's timers. At half of the buffer or of the delivery timeout, the
client sends the inputs anyway, and the timers become late. That keeps the damage within the key.
