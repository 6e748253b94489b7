# UPGRADE-F17: `key purge-inbox` refused a key that a stopped call had paused

Found by the independent upgrade audit. The key was listed as paused, but the command asked to pause it.

**Cause.** It tested only one of the two causes of a pause.

**Fix.** It accepts both. `resolve-call` resumes a key without changing its command version, so each page also
requires the same call to be unresolved. Otherwise a delayed page could delete later inputs.

**Test.** `ClusterOperationsTest.inboxOfAKeyWithAStoppedCallIsPurged` and
`delayedPurgeKeepsTheInputsBehindALaterStoppedCall`.

**Cost and limits.** None known.
