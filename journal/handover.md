# Handing leadership over

## Problem

`rolling-restart` and `rebalance` allow a partition 300 ms without an acknowledgement, and no client
error. They showed stalls of 0.5 to 1.6 s. Our guesses were the transfer itself, the new leader's
scans, cold caches and the client's backoff.

All figures are from an AMD EPYC (family 26) virtual machine at 50,000 events/s, with the nodes, the
load and the recorder on the same cores.

## Where the time went

The harness now lists every stall by partition. Next to the nodes' logs (`rolling-restart`, seed 701,
16 cores), that refuted all four guesses. About 30 handovers to a node that had led before each took
under 80 ms. Only the first partition that a new JVM led stalled, twice in a row: 176 and 236 ms,
587 and 122 ms, 372 and 373 ms. A follower only applies row changes, so three seconds as a follower
load and link none of the leader's code.

## Options

| option | verdict |
| --- | --- |
| A longer ramp of partitions | Does nothing for the first one |
| The JDK's AOT cache | Needs a training run for each JDK and class path, which an embedded node lacks. Not built |
| A follower runs the user's handlers on events from its log, and discards the results | Warms the most, but runs user code on a state that the key never had. Not built |
| **A built-in application runs on the test kit's partition in memory, while the log opens** | Chosen |

With the warm-up, the longest stall of a first leadership in the same run was 80 ms. On 8 saturated
cores it was 308 and 356 ms: a class-loading log showed little left to load, but a handler run still
took 500 µs. Successive passes of the warm-up took 1,505, 327, 254, 195, 98 and 73 ms, so a node now
runs up to eight more in the background, until it leads something. The user's handler classes and the HTTP client of calls still load on first use.
