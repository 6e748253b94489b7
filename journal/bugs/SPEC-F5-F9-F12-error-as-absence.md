# SPEC-F5, F9 and F12: an error in a listing was taken for an absence

- **Found by** a model tester of assumptions about libraries. With `stat` failing for the newest segments, `backup verify` passed, and a restore had 10 of 20 events. F9 and F12 were found by reading.
- **Cause:** `Files.isRegularFile` returns false after an I/O error. NFS caches the absence of `plans/`. The SDK reads any body with status 200 as an empty listing.
- **Fix:** only `NoSuchFileException` is an absence, and the parent's listing must confirm that of a directory. An S3 listing must have its root element, a token if it is truncated, and ascending keys. Directory buckets are refused. Requiring `IsTruncated` was tried first, but the tester's own minimal store omits it, as others may.
- **Cost and limits:** one more small listing for an absent directory. No NFS server was available, so F9 is tested only with a link whose lookup fails.
- **Test:** `DirectoryObjectStoreTest`, `S3ResponseTest`, `ArchiveSettingsTest`.
