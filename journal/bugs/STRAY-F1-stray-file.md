# STRAY-F1: a `.DS_Store` stopped the cluster

- **Found by** a model tester of operations. With that file in `timelines/`, no partition served after a restart, and `restore` failed.
- **Cause:** every listing parsed every name, and failed on one that no node writes.
- **Fix:** `Names` skips other names in all listings, and pages past them. Skipping alone would turn a renamed segment into a shorter backup. So `backup verify` names each file that starts like an object's name, and a restore at the latest point refuses one that is newer than the last segment.
- **Cost and limits:** `backup verify` lists the archive once more.
- **Test:** `ArchiveDamageTest`.
