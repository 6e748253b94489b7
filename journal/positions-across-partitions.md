# Used positions across partitions (CONN2-F7)

## Problem

Up to the resume position, every partition treats a position as used. Above it, a partition knows only its own. After a crash, another event
under such a position applied if its key was in a partition that had not reached it. [The first design](position-content.md) had accepted that,
because nothing is dropped, but the documented answer is `CONFLICT`. The normal path must not pay for the fix.

## Options

The options were reasoned, and only the last was built.

| option | why not |
| --- | --- |
| Refuse every position up to the highest one | A crash leaves gaps, and their correct resends must apply |
| Store each position on the name's partition too | A second commit for every batch |
| Send each doubtful input to all partitions | The resent bytes, times the number of partitions |
| Read all positions at the opening | A blocked key can leave millions unsettled, and most producers resend none |
| Refuse any position that another partition lists | A child inherits its parent's checksums. If a recovery takes one side back to before the split, the other lists positions whose events are lost, and their resends must apply |
| Compare checksums in the client | The hash needs the API's JSON reader and hash4j, which no module below the engine has together |
| **List positions lazily in pages, and let the holder compare the matches** | chosen |

## Design

- The buffer keeps the doubtful inputs in a second queue, in position order. No partition's queue passes its head, so keys keep their order,
  and timeouts and the watermark see the inputs as before.
- One page of about 4,096 positions per partition is in memory, and pages only advance.
- A correct resend matches no listed position, so it costs only the pages. A conflict is completed in the client, and never sent.

## Wrong guess

The first test failed with the fix in place. A new cluster starts at format 4, and its client had not yet learnt of format 5.
