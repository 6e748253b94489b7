# SPEC-F1: a stalled TLS upload stopped a backup without an error

- **Found by** a model tester of assumptions about libraries. One connection stopped reading. After 130 s there was no retry and no error, and a restore had 0 of 20 later events.
- **Cause:** the SDK aborts an `HttpURLConnection` by an orderly close of its TLS socket, which waits for the blocked writer. A directory had no timeout at all.
- **Fix:** the SDK's Apache client, which resets the TCP socket. A directory's requests run on threads that the caller abandons after a minute (`TimeLimitedObjectStore`). The uploader reports a request that has taken 10 s.
- **Cost and limits:** the jars of Apache HttpClient 5, and a change of thread per request to a directory. A blocked system call keeps its thread, up to 1,024. The retry on real nodes came after 60 s.
- **Test:** `S3ResponseTest.blockedWriteOverTlsEnds`, `TimeLimitedObjectStoreTest`, `ArchiveUploadTest.requestWithoutAnAnswerIsReported`.
