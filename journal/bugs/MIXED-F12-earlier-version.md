# MIXED-F12: an unchanged jar had another version after the upgrade

Found by the independent audit of mixed releases. 24 of 24 keys with open calls of format 1 paused.

**Cause.** Format 1 hashed only the main jar, and format 2 only its direct libraries. Since the fix of LEADS-F3,
a request of format 1 matches in full only under the same version.

**Fix.** A node also registers each jar under those earlier hashes, as other versions with the same code.

**Test.** `ApplicationSourceTest.jarWithLibrariesAlsoRunsUnderTheHashOfFormat1`.

**Cost and limits.** The jars are hashed twice more at the start. An earlier hash cannot tell two jars apart
that differ only in a library; it then selects the one in `application.other-jars`.
