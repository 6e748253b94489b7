# APP-F12: Class-Path libraries are loaded but not hashed

Found by the independent application audit. Two releases of a directory that differed in a library had one version, and open invocations paused.

**Cause.** `ApplicationJars` read only the manifest of a single jar, while the class loader follows all.

**Fix.** The hash also covers every jar, and every class file of a directory, that any manifest leads to.

**Tests.** `ApplicationLoadingTest.versionOfDirectoryCoversClassPathLibraries` and `versionCoversLibrariesOfLibraries`.

**Cost.** Applications with such libraries get a new version at the upgrade. Others keep theirs.
