# USER-F4: `key erase` claimed to have erased a key that never existed

**Symptom.** A model tester erased a list of keys that was saved with CRLF. Each printed `Erased`, and the real keys kept their data.

**Cause.** The answer to an erasure does not say whether the key existed.

**Fix.** The command reads the key first, and prints `No such key` if it has no state, dead letter or journal. It erases the name anyway and exits with 0: the archive can hold a key that the cluster has deleted, and a repeated request must succeed.

**Test.** `KeySetCommandsTest.erasureNamesAKeyThatDoesNotExist`.
