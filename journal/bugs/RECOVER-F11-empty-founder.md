# RECOVER-F11: a node with an empty disk counted as a founder

- **Found by** the independent recovery audit, as a lead. At placement version 1, that node wrote requests in the form of format 3, which old nodes cannot replay.
- **Cause:** every node without a placement whose file lists the members counted as founding the cluster.
- **Fix:** only one that waits for the founding quorum does.
- **Tests:** `RequestFormatTest.nodeWithAnEmptyDiskIsNoFounder`.
- **Cost and limits:** none known.
