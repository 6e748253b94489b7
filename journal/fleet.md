# The fleet workload

The small workload has one value of 300 bytes and one timer per key, and reached about 500,000 events/s.
With 4 million keys, ten timers and one more value that nobody read, the same engine fell to between
95,000 and 138,000. `fleet` makes that size the headline. It was built and measured before storage changed,
and uses only the API of `c7b7acf`, so that one `benchmarks` directory measures both engines.

## Decisions

**Which timers fire.** The workload needs one firing per 30 events, on uniformly drawn, mostly cold keys.

| option | verdict |
| --- | --- |
| Every 30th event sets a timer, as `--reminder-interval` does | It follows any rate, but the keys are skewed and were just used |
| The same, with a probability inverse to the key's share | Uniform, and follows any rate. But every firing comes a fixed time after an event of its key, which flatters caches |
| The preload sets timers for the planned time of the measurement | The preload's duration is unknown, and differs between systems |
| **Each shipment has one firing at a random time in every interval since its booking; a fired timer is set again** | Chosen. The rate is constant whenever the keys were booked, each key keeps ten timers, and the nth due time is a function of the seed |

The price is that saturation needs a guess, `--nominal-rate`. `events_per_firing` shows how good it was.

**Verification while timers fire.** Firings never stop, so the system is never at rest. A key that differs
from its history is read again only if one of its timers was due during that pass. Events are checked as
their emits arrive, without a second pass: an emit must be on its event's key, with a higher sequence number
than the key's previous one, and there must be as many emits as events.

**Turnover.** A new shipment takes the rank of the delivered one, so the distribution is stable. Turnovers
visit the ranks in a fixed permutation, which makes an event's key a function of its sequence number, and the
senders share no state.

**Keys and ids are scattered.** In the small workload, the busiest keys are adjacent and event ids count
up, which favors sorted stores and compression. Both are permuted here.

**Texts are synchronous** and store their result, so the state proves which answer a firing got. Lateness
therefore includes their 150 ms.

**Bytes are measured from outside**, because `c7b7acf` has no such metrics and the peer needs the same
method: `/proc/PID/io`, and the kernel's counters of the sockets between the servers. In run 1, the processes'
617 MB/s agreed with the device's 620 MB/s.

**No option disables Dockslip's fsync.** The server has no such setting; only the peer runs without it.

## The released engine

`c7b7acf`, with the servers on cores 0-7 and the clients on 8-13. **The machine was shared**: builds and tests
used the other 18 cores and the same disk. Each run had 20 s of warm-up and 60 s of measurement, and was
verified. Run 1 read back every key, in 88 s, and the other fleet runs every 20th. The preload took 44 to 58 s.

| run | events/s | events per firing | CPU µs | peer bytes | disk bytes written | read | worst 10 s p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Saturation 1 | 130,353 | 39 | 60.3 | 1,353 | 4,732 | 1,666 | 6,152 |
| Saturation 2 | 116,906 | 27 | 63.3 | 1,362 | 4,971 | 1,666 | 7,430 |
| Saturation 3 | 113,111 | 28 | 66.3 | 1,362 | 5,112 | 1,642 | 5,980 |
| 150,000/s offered | 129,482 | 26 | 61.3 | 1,319 | 4,634 | 1,729 | 49,742 |
| Saturation, 3 producers | 100,229 | 23 | 74.1 | 1,382 | 5,137 | 1,719 | 11,280 |
| Small workload, saturation, 30 s | 486,545 | | 15.4 | 470 | 1,196 | 57 | 167 |

150,000/s is not sustained: 938,061 events were never sent, and a timer was 35 s late. A node had 5.0 to
5.2 GiB resident, and the three together 31 to 33 GiB on disk.

| thread group, µs per event | run 1 | run 2 | run 3 | small |
| --- | --- | --- | --- | --- |
| Workers: handlers, records, reads, followers | 24.1 | 26.1 | 27.5 | 10.0 |
| RocksDB compaction | 15.2 | 16.5 | 16.2 | under 0.3 |
| Background: checkpoints | 11.7 | 11.2 | 12.8 | 0.8 |
| Event loops | 5.6 | 5.7 | 5.8 | 2.4 |
| Log sync | 1.2 | 1.2 | 1.3 | 0.5 |
| Garbage collection | 1.2 | 1.1 | 1.2 | under 0.3 |
| Payment calls | 0.6 | 0.6 | 0.6 | 0.4 |

With 300,000 keys, one run of 20 s reached 242,247 events/s at 32 µs, of which the workers still took 20 and the
event loops 6.3. The generator used 4 cores there, or 16 µs per event, with a flat profile. Six client
cores should therefore limit it near 370,000 events/s.

## Roofline

Sizes are means over 200,000 generated events, compressed in batches of 200. Times are the best of three
rounds of the JSON codec on one thread.

| value | JSON bytes | LZ4 | zstd level 1 | codec µs |
| --- | --- | --- | --- | --- |
| Event | 197 | 75 | 40 | 0.55 to decode |
| State | 299 | 101 | 53 | 1.7 to decode and encode |
| Emit | 101 | 52 | 27 | 0.19 to encode |
| Load | 809 | 341 | 196 | 2.1 to decode |
| Event and emit | 298 | 118 | 60 | |
| Event, state and emit | 598 | 177 | 90 | |

By the distribution, 7.5 million events touch 2.5 million keys, and 30 million touch 3.8 million. The busiest
quarter of the keys gets 68% of the events, and the busiest half 82%.

**Peer bytes: about 280.** The journal keeps the event, and the emit must survive. Almost every changed
byte of the state repeats one of theirs. With a guess of 20 bytes for the header, count and due time, a
record is 138 bytes, sent to two followers. Logging the whole state would make it about 390, and with zstd 220.

**Disk bytes: about 460.** Three logs take 414. A checkpoint per 30 million events writes 0.13 rows per event,
of about 115 bytes, three times: 45 more. One per 7.5 million takes 115. Each rewrite by compaction adds as much again.

| CPU per event | floor, µs | why |
| --- | --- | --- |
| JSON | 2.8 | the table above, with a load for 10% of the events and a firing per 30 |
| LZ4: compress once, decompress twice | 0.8 | 330 bytes at 600 MB/s and 3 GB/s |
| Rows, admission, record and emit | 1.0 | as for [the small workload](performance-tuning.md#roofline) |
| Cold reads | 0.65 | loads and stops, 0.13 reads at 5 µs, if all states are in memory. With a quarter of them, 2.4 |
| Checkpoints | 1.9 | 0.13 rows at 5 µs on three replicas. At four times the frequency, 5.0 |
| Calls | 0.35 | 1.13% of the events, at 31 µs |
| **Sum** | **7.5** | 12.4 with the smaller cache and the frequent checkpoints |

The released engine is 8 times above this floor in CPU, 5 times in peer bytes and 10 times in disk bytes.
The floor counts nothing per request, although 200 producers on 12 partitions form 2,400 streams, each
of which has an event only every 10 ms at 250,000 events/s.

## Kafka Streams

The harness shares the generator, values and verifier, and has its own processor. These trials ran on the
same cores of the shared machine, with 4 million keys and **JSON state**; the harness has since been given the
packed form. Each is a single verified run. Trial 5 read back every key, and the others a sample.

| trial | fsync, calls | state store | partitions | commit / input linger, s | senders | seconds | events per firing | events/s | CPU µs | p50, s | peer / disk bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | neither | RocksDB | 8 | 1 / 0.1 | 1 | 25 | 40 | 198,657 | 39.5 | 1.8 | 812 / 1,115 |
| 2 | neither | memory | 12 | 1 / 0.1 | 1 | 25 | 48 | 239,793 | 25.2 | 1.7 | 813 / 846 |
| 3 | neither | memory | 12 | 1 / 0.1 | 2 | 25 | 31 | 260,143 | 29.5 | 3.1 | 814 / 812 |
| 4 | neither | memory, record cache, no LZ4 | 12 | 1 / 0.1 | 2 | 25 | 19 | 158,023 | 49.0 | 5.7 | 1,901 / 1,883 |
| 5 | neither | memory | 12 | 1 / 1 | 1 | 60 | 27 | 252,655 | 25.8 | 3.6 | 834 / 834 |
| 6 | both | memory | 96 | 1 / 0.1 | 2 | 25 | 15 | 65,678 | 81.4 | 11.3 | 1,647 / 1,607 |
| 7 | both | memory | 96 | 3 / 1 | 1 | 40 | 62 | 206,244 | 33.4 | 5.6 | 827 / 943 |
| 8 | both | memory | 128 | 3 / 1 | 1 | 60 | 33 | 184,107 | 37.8 | 6.4 | 998 / 977 |

- Trial 6 has the commit interval and linger that were best for the small workload. Stopping there would have
  understated the peer almost threefold: its brokers spent 41 µs per event, against 10 with larger batches.
- Trials 2 and 5 left 1.5 to 2 server cores idle, probably because of their one sender. `compare.sh` therefore has
  trial 5's settings with two senders. At that trial's CPU per event, 8 cores would reach 310,000.
- These rates come with latencies of seconds, one copy of the state, and calls that are not journaled.
- Not tried: texts through an outbox topic instead of a blocked thread, and the highest rate within 100 ms.
