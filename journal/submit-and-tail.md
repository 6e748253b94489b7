# Submit and tail

## Resuming a file

Line numbers as positions resume after a crash, but a new file under an old name would lose its first
lines without a word.

| option | verdict |
| --- | --- |
| Name the producer by the file's hash | Appending one line submits everything again. Kept for unnamed pipes, which have no other identity |
| A progress file beside the input | Lost on another machine, and not atomic with the events |
| A running checksum in each position | Chosen. Positions may have gaps, so the low bits are free |

The check uses the highest position of any partition, not the resume position. After a kill, events
between the two may be applied, and a change there would go unnoticed.

The input is spooled, so an invalid last line submits nothing, a pipe works like a file, and a file
that changes during the run cannot differ from what was validated.

The first version waited only for acceptance. On a cold cluster it reported all five events of a
small file as accepted, so it would have missed their failures. It now waits for processing, up to
the timeout.

## Tail

A temporary subscription needs no new request, but has two faults. One that outlives a killed `tail`
keeps emits until the cluster refuses input. And an output without subscriptions keeps everything for
its first consumer, so a `tail` that acknowledged would delete those emits. `PeekEmits` reads without
a cursor.
