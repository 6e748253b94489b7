# Memory that clients hold

## Problem

44 clients that requested large reads and stopped reading exhausted a node's direct memory. Each
bound belonged to one connection or one partition, and a node has many of both:

| memory | former bound | failure |
| --- | --- | --- |
| Unsent responses of Java clients | 136 MiB per connection | out of direct memory |
| Their incomplete frames | 32 MiB per connection | the same |
| Read responses that wait for a commit | 32 MiB per partition | out of heap, with 240 partitions |
| Journal pages in progress | 8 of 4 MiB per partition | not reproduced |
| HTTP requests and responses | 128 MiB per node | Stalled clients kept all of it until the idle timeout of 60 s, which one byte restarts |
| HTTP preview streams | one preview per connection | not reproduced |

## Which connection to close

A budget that only refuses is what HTTP had: it saves the node, and gives it to the stalled clients.
Somebody has to be disconnected. These rules were compared by reasoning, and only the last was built:

| victim | verdict |
| --- | --- |
| The largest holder | Among 440 stalled clients with 1 MiB each, that is the healthy reader of 4 MiB |
| The longest idle | One byte a second defeats it |
| The oldest unfinished message | Under real overload it kills each large upload just before its end |
| Any below a minimum rate | Punishes a client in a debugger or a long pause, even when memory is plentiful |
| The longest without 256 KiB of progress, and only when memory is needed | Chosen |

Closing alone would also hit healthy clients that together ask for more than the network carries.
So a node first replaces the responses of reads with a refusal, which clients already retry.
Acknowledgements and incoming frames cannot be refused; twice the budget is the hard limit for them.

## Measurements

One node with a heap of 4 GiB and 12 partitions, on shared and busy cores, one run each. For 15 s,
each stalled client asks for 27 pages of 3.6 MB a second, or sends 30 MiB of a frame and then
single bytes. Three healthy clients each repeat one request, with pauses of 50 ms. A cell has the
failed requests of all, and the longest duration.

| stalled clients | code | out of memory | events | large Java reads | small HTTP reads |
| --- | --- | --- | --- | --- | --- |
| 44 HTTP readers | before | no | 0 of 120, 2.2 s | 0 of 55, 2.5 s | 3 of 3, 8.0 s |
| | after | no | 0 of 121, 0.5 s | 0 of 109, 0.6 s | 1 of 91, 5.2 s |
| 440 Java senders | before | yes | 1 of 18, 10 s | 1 of 16, 10 s | 3 of 3, 5.0 s |
| | after | no | 0 of 133, 0.3 s | 1 of 31, 10 s | 0 of 128, 0.3 s |
| 44 Java readers | before | yes | 0 of 164, 3.1 s | 0 of 145, 3.1 s | 0 of 155, 2.7 s |
| | after | no | 0 of 252, 0.1 s | 0 of 181, 1.9 s | 0 of 215, 0.3 s |

At the end of these loads the process had up to 6.8 GiB before, and 3.0 GiB after. The 440 senders
offer 13 GiB before they stall, and large reads are refused meanwhile.

## Wrong guesses

- That the sockets were the whole problem. With the connections' budget alone, one burst of reads
  from 44 clients killed a node with 240 partitions: the responses had not reached a connection yet.
- That a stalled HTTP client soon fills its socket, and so stops its own pipeline. Once its
  responses were refused they were short, and the node ran all its queued reads, converting each to
  JSON only to drop it. A pipeline that meets overload is now closed.
- That a reserve of a quarter protects small reads. Incoming frames filled it, and small reads timed
  out. Each Java connection may now always hold 64 KiB.
- The first test passed for HTTP on the old code, after exactly 60 s: it had waited for the idle timeout.

## Limits

Clients that keep sending or reading large messages at full speed are not stalled, and can delay
other large reads for as long as they do. All HTTP requests of a node share one thread and one
connection to each leader, so a burst of large HTTP reads delays the small ones.
