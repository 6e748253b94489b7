# SCALE-F5: a founder that listed only itself stopped the correct majority

- **Found by** the independent scale audit. Nodes 1 and 2 exited and asked for empty directories, and node 3 served without 40 of 40 processed events.
- **Cause:** node 3 was a majority of its own list, so [CLUSTER-F10](CLUSTER-F10-founder-settings.md)'s quorum let it run. Founders were compared only while the receiver still waited, so the running nodes took its placement for a later one of their own.
- **Fix:** a running node compares the founders of every placement that a peer sends, whatever its version. Each handshake carries one, before any Raft message. If they differ and the other cluster lists this node, it exits and names both sets of founders. Otherwise it sends its own placement and closes the connection.
- **Rejected:** a refusal alone leaves node 3 answering the clients of nodes 1 and 2.
- **Test:** `ClusterBootstrapTest.founderThatListsOnlyItselfDoesNotStopTheOthers`.
- **Cost and limits:** until a peer connects, node 3 cannot tell itself from a cluster of one node, and serves. If it starts first, the waiting founders exit as before. They have no data, and their message now names the founders.
