# APP-F17: a replaced library is loaded into the old version

Found by the independent application audit. A library that was renamed over the running one sent its requests under the old version.

**Cause.** The loader opened each jar by its path, at its first class, and again for each resource.

**Fix.** It opens all jars at the start, between two computations of the hash. `OpenJar` serves classes and resources from
that handle. No handle survives an overwrite in place, so an entry with another checksum is refused. Copying the jars
was rejected, because temporary directories get cleaned, and a killed node leaves its copies.

**Tests.** `ApplicationLoadingTest.ignoresLibraryThatReplacesTheHashedOne`, `readsResourcesOfTheHashedLibrary` and
`refusesClassOfLibraryThatWasOverwrittenInPlace`.

**Cost.** The start reads the jars twice. Class files in a `Class-Path` directory are hashed, but not held open.
