# OPS6-F1: after a restore, the journals of an intact child answered 400

Found by a model tester. A parent was recovered from before its split while the child was intact, and the cluster was then restored. For 47 of 120 keys, a request without a token got "the page token is not from the journal of key".

**Cause.** A restored placement lists no earlier recovery, so the child read its older records from the parent's other history. The scan blamed the missing record on a token.

**Fix.** If the ancestor has been restored since the cutover, the child first reads the archive's stream with the cutover's recovery id, and asks the ancestor's replicas only if that lacks the entry.
A scan that does not find a record of the key's own chain ends with `truncated`. That also applies to a child of format 4, which has no cutover term.

**Cost.** After a restore, an ancestor's entry that this stream lacks costs a listing of each timeline. It was not measured.

**Tests.** `IntactChildTest.journalOfTheChildsKeyContinuesAfterARestore` and `journalOfTheChildsKeyIsTruncatedWithoutTheDiscardedLog`. On six real nodes, 120 of 120 journals are complete after the restore.
