# The benchmark's load generator

## Problem

The generator must offer 700,000 events/s on 8 cores, verify every one, and add little latency of its own. Otherwise a figure measures the generator.

## Design

- An event's key and id are a function of the seed and its sequence number. The senders therefore keep no ledger: the expected counts, checksums and calls are recomputed after the run (10.6 s for 34 million events). The emit checker's only state is a count and a checksum per key.
- Keys come from an alias table, one memory access per event, instead of a binary search of cumulative weights.
- Each sender has its own client and a share of the partitions, so batches are as large as with one producer. Every sender walks all sequence numbers and skips the others' keys. One schedule releases events to all of them, so at `--rate max` the sender with the hub key cannot fall behind and flatten the distribution.
- The workload has its own handler. The freight example's calls follow business rules, not a hash of the event id, and it does work that the peers' handlers do not.

## Measurements

The generator and the real client ran on 8 cores against a throwaway server on 8 others, which acknowledged and emitted at once without storing or calling. The workload was `skewed`, for 8 s after 5 s of warm-up. Other work shared the machine (load average 20 to 65 on 32 cores), so these are single, noisy runs.

| heap (ZGC) | senders | at 700,000 offered: events/s, commit p99 | generator's CPU per event | at `max` |
| --- | --- | --- | --- | --- |
| default, growing | 2 | 427,000, 24 s | 13.2 µs | 238,000 |
| 3 GiB, pre-touched | 2 | 702,000, 136 ms | 6.9 µs | not run |
| 2 GiB, pre-touched | 2 | 694,000, 898 ms; then 702,000, 76 ms | 5.8; 6.3 µs | 803,000 |
| 2 GiB, pre-touched | 3 | 705,000, 85 ms; then 700,000, 16 ms | 6.9; 6.2 µs | 1,119,000 |

The first guess, that a collector without pauses would be enough, was wrong. ZGC's longest pause was 0.15 ms in the run that logged them, but with a growing heap every thread needed about three times the CPU. Fixing the heap's size and touching it at start removed that, which points to first-touch page faults on this VM. With two senders the limit was their own threads: nearly all of the latency was send delay. The defaults are the last row.

The mock service, on 2 shared cores with 2,500 connections and 20 ms of latency, answered 37,000 to 53,000 requests/s with one log write per attempt. With one write per pass of its event loop it answered 39,000 to 49,000 under a higher machine load, so the gain of that change is not established. Its threads then spent 57% of their time in the kernel. The workload needs 7,000 requests/s at 700,000 events/s.
