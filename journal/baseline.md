# Baseline

Commit `3bd874dd3fc31b6f154866dac76da5cff2e67bca`, tagged `baseline`, is the first that was shown to
do the whole main job: the demo passes with a killed leader, and the benchmark verifies every key,
emit and call. Later versions are measured against it. Nothing in it had been tuned.

    bin/bench --server-cores 0-7 --client-cores 8-15 --distribution D --rate R

Single runs on a 32-vCPU AMD EPYC virtual machine whose other 16 vCPUs and disk were busy with
builds and tests.

| distribution | rate | seconds | events/s | commit p50 / p99 ms | CPU µs/event | RSS of three nodes |
| --- | --- | --- | --- | --- | --- | --- |
| `skewed` | 50,000 | 60 | 49,995 | 9.1 / 42.7 | 80 | 14.9 GiB |
| `hub` | 5,000 | 60 | 5,002 | 5.5 / 20.5 | 236 | 0.9 GiB |
| `skewed` | 150,000 | 20 | 150,365 | 23 / 1,602 | 41 | 19.5 GiB |
| `skewed` | max | 20 | 59,166 | 610 / 1,819 | 47 | 20.1 GiB |

The last two rows are far from the estimate of 15 µs per event, and saturation is below a rate that
the same cluster had just carried, so something other than CPU collapses under load.

On a separate, otherwise idle machine, three runs of 15 s at `max` gave 96,145, 286,153 and 237,322
events/s, alternating with 433,348, 288,128 and 380,876 for commit `2964e87`.
