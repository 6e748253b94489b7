# DELTA-F4: founders of two releases write different requests (open)

- **Found by** the independent audit of recent changes. A node of this version founded a cluster with two of `3f50a6f`, and was killed while calls with a sealed value in a generic field were open. 12 of 40 keys paused, with their data intact.
- **Cause:** `Node.usesFormat2Requests` assumes that a new cluster has no node of format 2, so that its first requests have the same form as all later ones. See [RECOVER-F11](RECOVER-F11-empty-founder.md).
- **Considered, and not tried:** only the controller learns which formats the members support, and partitions can serve before that. A fix needs that version in the founding handshake.
- **Test:** `RequestFormatTest.founderBesideFoundersOfFormat2UsesTheOldForm` is the expected failure.
