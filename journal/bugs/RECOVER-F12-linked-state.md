# RECOVER-F12: the space check of a new hash seed ignored a linked store

- **Found by** the independent recovery audit, as a lead. If `state` was a symbolic link, the node chose a new seed without space for the rewrite.
- **Cause:** the measurement did not follow links.
- **Fix:** it does.
- **Tests:** `HashSeedFileTest`.
- **Cost and limits:** none known.
