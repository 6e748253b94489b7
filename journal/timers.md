# Timers

## Problem

There are 40 million timers, and 90% of events postpone one. Deleting and inserting an index entry
costs 5 µs per replica in RocksDB, which is the whole CPU budget of an event. After an outage, 2
million can be overdue while live input continues.

## Options

| index | writes per postponement | entries |
| --- | --- | --- |
| Exact, by due time | 2 | 40 million |
| A timing wheel in memory | 0 | 40 million on the heap, rebuilt on every failover |
| A hint per timer, moved when it is reached | 0 | 40 million |
| A hint per key, moved when it is reached | 0 | 4 million |

We chose a hint per key. The timers themselves are in the key's main row, which the event writes
anyway. A hint only promises that nothing is due before it. Reaching a stale hint costs one read and
one move, at most once per timer period and key.

The starting design had every replica maintain its own hints. With physical records, hints are
rows like any other, and a new leader has nothing to rebuild. The partition stores the time of its
first unprocessed hint, so a scan does not start in the tombstones of fired ones.

## Order between timers and inputs

This was the first design. [Submit times](input-watermark.md) have replaced arrival times and the grace period.

Each input is stamped with its arrival time, and the key's row knows its earliest due time without a
further read. The earlier of the two runs first, on every path. Timers do not fire past the arrival
time of the oldest queued input, since that input may cancel them.

A first sketch made an input wait at the head of the partition's queue while its key's due timers
fired. A handler that re-arms a timer in the past would then block the partition. The input goes to
the key's inbox instead, and one hint gets at most 1,024 firings before it moves to the back.

## Storms

Two cursors read the index: one for hints that were overdue when the leader started, and one for the
rest. They, new inputs and waiting inputs each get a fixed number of steps in turn, and a round ends
after 2 ms. Only a page of 512 hints per cursor is in memory. The calls of timers that are more than
5 s late use a second queue per service, which yields to live calls.

After an outage, the timer clock stands still at the time of the last log entry, for as long as the
outage lasted and at most 1 s by default. Check-ins that producers resend in that time count as
timely, and cancel the texts that they would have cancelled.

## Never early

A timer fires on the lower bound of the majority's clocks, and a relative timer is armed from the
upper bound, because arming on a slow clock fires early too. See `majority-clock.md`.
