# The JIT compiler after a start, and after a bulk load

## Problem

`fleet` needs about a minute to catch up after an outage of 30 s, and the first 10 s of live traffic after a preload miss their p99. This entry traces both, and tries the compiler's options.
**None of them is in the product.**

## After an outage

One run on an idle machine, with three nodes on 8 cores and the fix of [STORM-F1](bugs/STORM-F1-overdue-calls-use-half-of-the-rate.md), before the commit rounds:

```sh
experiments/restart-timeline/timeline.py timeline bin/bench --workload fleet --keys 1000000 --rate 150000 --warm-up 5 \
  --kill-at 12 --outage 30 --timer-burst 2000000 --duration 100 --server-cores 0-7 --client-cores 8-15
```

The first acknowledgement came after 13.3 s, and timers and input had caught up after 65.8 and 66.8 s. With 363,718 unsent events, that is slightly too low. The earlier 66 s had left 7.8 million unsent, so the two are not comparable:
the nodes start in second 37 of the measurement, and `--duration` must cover the whole recovery after that.

| second | events, thousands | firings, thousands | texts | waiting calls | queued input, MB | workers' cores | optimizing compiler's cores | generator's cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 0 | 0 | 0 | 0 | 0 | 3.1 | 2.1 | 2.1 |
| 8 | 8 | 3 | 109 | 6 | 26 | 2.9 | 2.0 | 2.5 |
| 12 | 20 | 5 | 262 | 55 | 37 | 3.5 | 2.3 | 1.8 |
| 16 | 82 | 22 | 488 | 152 | 40 | 3.5 | 2.6 | 4.5 |
| 20 | 133 | 48 | 392 | 371 | 37 | 4.1 | 2.2 | 4.8 |
| 28 | 146 | 44 | 360 | 1,307 | 36 | 3.3 | 1.5 | 7.5 |
| 36 | 270 | 76 | 424 | 279 | 24 | 5.3 | 0.7 | 7.6 |
| 44 | 279 | 52 | 334 | 11 | 13 | 4.7 | 0.6 | 8.2 |
| 52 | 377 | 24 | 220 | 0 | 18 | 6.4 | under 0.2 | 9.7 |
| 64 | 368 | 13 | 455 | 12 | 18 | 5.4 | under 0.2 | 7.4 |

**All 8 cores are busy throughout, so no pacing holds the backlog.** The cluster passes the live rate only after about 22 s. By then, 52 s of input wait, and a warm cluster has 220,000 events/s to spare, so it needs 35 s more.
To finish within 35 s, it would have to run at full speed from second 8, or at 500,000 events/s from second 15. The compiler alone takes 60 CPU seconds, which is 7.5 s of all cores.

The queued input is the first windows of 200 producers: 64 inputs on each of 12 partitions. It costs a new producer seconds, but smaller windows would mean batches of a few inputs, which cost more CPU time. We left it.

## After a preload

The same machine, with `--keys 1000000 --rate 150000,max --warm-up 0 --duration 11`, in two alternating runs each:

| options | preload, s | p99 of the first 10 s, ms | then, µs per event: all; compiler; workers | the next 11 s, saturated: events/s; compiler's µs |
| --- | --- | --- | --- | --- |
| The defaults | 32; 24 | 4,088; 3,439 | 50.5; 9.8; 23.8 | 352,000; 0.85 |
| Four times the optimizing compiler's thresholds | 23; 23 | 2,043; 4,026 | 50.2; 5.1; 26.6 | 310,000; 2.5 |

The nodes need 7.6 of their 8 cores in that window, a fifth of it for the compiler, and fall behind for 5 s. The slowest events of the first second took 5 to 6 s, although only 5 to 8% of the events were that late.
We infer that [credit](credit.md) puts the whole deficit on the hub's producer, which needs 80 times as much as the others, and gets an equal part. In a scaled run, the hub's p99 was indeed the longest.
On six busy cores, the budget for backlogs was at its floor in that time, but the hub had no inbox. The load's checkpoints took under 0.2 cores.

Deoptimization is the smaller part of the compiler's work: a fifth of the 5.4 MB that a node compiled was replaced later. The rest is code that runs for the first time, or that only the more frequent rounds of a fixed rate make hot.

## Options

On `experiments/leader-path`, in alternating turns on a busy machine. Two equal processes took 11.0 and 12.6 CPU seconds to compile, and differed by 0.1% afterwards.

| option | compiler's CPU seconds | time per event afterwards |
| --- | --- | --- |
| `FreqInlineSize=100`, `InlineSmallCode=600` | 5.9 | 1.12 |
| `FreqInlineSize=100` | 7.2 | 1.09 |
| `InlineSmallCode=500` | 7.4 | 1.04 |
| `MaxInlineLevel=6` | 10.1 | 1.04 |
| `MinInlineFrequencyRatio=0.1`, `InlineFrequencyRatio=0.8` | 9.1 | 1.04 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`, which end deoptimization | 10.0 | **1.42** |
| `TypeProfileLevel=0`, `-OptoRegScheduling`, `LoopOptsCount=5` | 10.0 | 1.00 |

We also gave each node of one cluster other options, so that all three had the same load and noise. Cells are CPU seconds of a node in a scaled run from its start, against the node with the defaults.

| option | compiler | workers, event loop and row reads |
| --- | --- | --- |
| 20 times the thresholds | 10.6 against 26.3 | 55.0 against 40.2 |
| The last row above, and three times the thresholds, through an outage | 18.4 against 28.8 | 39.2 against 42.7, which had a profiler |
| That row, and `Tier3DelayOn=1` | 22.4 against 29.0 | 31.4 against 30.9 |
| That row, and 12 compiler threads instead of 4 | **38.4** against 29.0 | 28.3 against 30.9 |

- **Higher thresholds** looked best on six starved cores, and we had committed them. At full size they only postponed the work, and cost an eighth of the throughput half a minute after the start.
- **More threads compile more.** With a short queue, methods are compiled by themselves before a caller inlines them.
- **`TypeProfileLevel` seems to disable the AOT cache** unless the training has the same value: such nodes listened after 10 and 14 s, against 7.
- Without loop passes and register scheduling, the compiler's own statistics showed about 5% less work, which is too little for two options that apply to users' code too.

## What stands in the way

A node compiles 3,300 methods in 25 to 30 CPU seconds, none of which is over 2% of the code, and runs at a fraction of its speed until then. Every option that saves a third of that costs 4 to 12% for good, or only postpones it.
A JDK that stores compiled code would remove it. Until then, each µs that an event saves shortens both recoveries more than an option does.
