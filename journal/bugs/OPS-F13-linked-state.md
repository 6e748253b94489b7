# OPS-F13: `restore` refused an empty `state` on another volume

- **Found by** a model tester of the operator's tools. A data directory with only that link "already holds a node's data".
- **Cause:** `restore` and `bootstrap` tested for existence, and a repeated restore would have deleted the link.
- **Fix:** both test for contents, and a restore deletes only those.
- **Cost and limits:** none.
- **Test:** `BackupFormatTest.restoresAStoredBackup`.
