# Calls that always fail

## Problem

With 600 calls that always got 500, the median of the service's healthy calls rose from 0.2 to 4.6 s.
One concurrency limit fell by one per failure and rose by one per answer. The retries outnumbered the
answers, so the limit stayed near one. The old test had one healthy call and 5 ms of latency, and
therefore needed only one slot.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| A longer backoff | Moves the threshold, and slows the recovery from an outage |
| Ignore the failures of retries | Calls that hang would fill every slot |
| **A second limit for calls with three failures; any answer restores the first** | Chosen |

A burst of bad requests looks like an outage during their first three attempts. While only probes go
out, the newest call is therefore sent first: if it succeeds, the limit is back.

## Results

`FailingCallsTest`, in virtual time, with 200 ms of service latency. Each cell has the median and the
maximum of the healthy calls, in milliseconds.

| failing calls | `maxConcurrency` | before, first minute | after, first minute | after, later |
| --- | ---: | --- | --- | --- |
| 60 with status 503 | 16 | 13,459 / 20,659 | 202 / 3,110 | 203 / 204 |
| 600 with status 503 | 1,024 | some open after 2 minutes | 202 / 219 | 203 / 205 |
| 600 with status 503 | 64 | the same | 203 / 9,310 | 203 / 205 |
| 6,000 with status 503 | 1,024 | the same | 202 / 6,391 | 203 / 205 |
| 1,200 that time out | 1,024 | the same | 7,640 / 20,871 | 203 / 205 |

On three real processes, with 600 calls that got 500 and ten healthy calls per second, the median and
maximum fell from 311 and 4,362 ms to 215 and 257 ms (one run each, on a busy machine).

The first minute shows what remains: until their third failure, bad calls compete like any others.

## Ten times the size

With the two limits alone, 6,000 failing calls in one partition still blocked the healthy ones for good.
They filled the window of 2,048 calls that a partition keeps in memory. Failing calls now move to a budget
of their own, counted in bytes. Evicting them to the stored queue would remove the bound, but loses their
backoff and the time of their last unknown attempt, so a refusal might never count.

The budget alone did not pass the test either. The first 2,048 calls opened the circuit, and the healthy
ones waited on disk behind 4,000 more, which arrived at the rate of the probes. Now a call that fails lets
one new call overtake the stored ones.
