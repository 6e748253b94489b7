# The promise check after the new scheduler

The code that this entry describes is not on main.

A model that wrote none of the code ran every full scenario but `timer-storm`, with new seeds, two at a time.
Later runs used later commits, so no single commit has passed them all. The 22 runs had 135 million acknowledged
inputs and no wrong answer. Testing has the figures, and the gaps in the checks.

## Failures

| scenario | evidence | change | same seed afterwards |
| --- | --- | --- | --- |
| `service-outage`: live p99 of 153 and 196 ms | When the service returned, up to 32,000 calls/s delayed inputs by up to 996 ms. The [pacer](../backlog-pacing.md) had been removed, and call results were obligations. The other miss was in the first 4 s of the hang, on JVMs 12 s old | `f2e4bcc7` gives those calls the backlog's share | 48 ms |
| `poison`: heap growth of 36 MiB | The node with new leaders grew by 8 MiB, and the others by 31 and 36. That fits two retained buffers of up to 256 KiB for each of 80 leaders. No histogram confirmed it | `df12badd` frees them | 10 MiB |
| `timers`: heap growth of 29 MiB | We suspected retained frozen rows, wrongly. A run at `df12badd` grew by 26 MiB, and its histogram had 24 MiB of `FillerElement`. That fits 24 hash tables of 1 MiB and a header, each in a G1 region of 2 MiB | `cfcdd620` omits fillers from the sample. A leaked array's own bytes still count | 2 MiB |

The second `service-outage` run does not isolate its fix. The machine was 21% idle during the drain instead of 7%, the drain
still reached 30,000 calls/s, and nothing was changed for the miss during the hang.

## Passes without slack

- `slow-node` recovered from a shared core in exactly its limit of 5,000 ms.
- `message_burst` stalled a partition for 1,952 of 2,000 ms, and one node lost 54 leaderships. The first run stalled for 569 ms. It is not traced.

`split` ran before `0571b9a1` and `2db3875f`, which change the cutover and a child's election.
