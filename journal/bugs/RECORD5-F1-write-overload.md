# RECORD5-F1: write overload alone made at-most-once calls end as unknown (partly open)

- **Found by** a model tester. Three nodes with 32 partitions had equal disks with fsyncs of 80 ms, and a producer rewrote values of 100 KB for 30 s. No node failed.
- **How it showed:** 114 of 590 at-most-once calls of 4 s ended as unknown. With `bbfde055`, the tester saw none.
- **Cause:** a node's checkpoints run one at a time, so some partitions of every node waited for over 2 s, and handed over without draining their calls.
- **Fix, cost and tests:** see [NODE2-F3](NODE2-F3-stall-abandons-calls.md). In the same run, none of 588 calls was unknown.
- **Open:** those partitions still move to peers that are just as loaded: 104 changes of leader in that run, and 110 in the tester's with `bbfde055`. It has no expected failure: in the simulator, equal or random checkpoint delays on all nodes moved no leader, with 1 or 12 partitions.
  Not tried: comparing the wait with the peers'. Counting any finished checkpoint of the node as progress would keep the partitions on a single slow disk too.
