# Starved nodes

This continues [slow nodes](slow-nodes.md), which handled one slow node among healthy peers.
