# EFFECT-F3: retired versions were never freed

- **Found by** a model tester of calls and deployments. With a static table of 40 MiB, each deployment grew the live heap by that much, and the 14th or 15th failed.
- **Cause:** static references to the version's classes. Paths in heap dumps showed the mappers' caches and `DeclarationCheck`'s type factory. Reading added the type factory of `Classes`, the mappers of `Format1Requests`, `FunctionRunner.resources`, the binding in the queue of a removed service, and `DriverManager`.
- **Fix:** `DeployedVersion` releases all of these when a version is retired or fails to load. `DriverManager` shows a driver only to its own class loader, so a copy of `DriverDeregistration` is defined there.
- **Not built:** mappers per version. Codecs are created through static methods that know no version, and clearing the caches was enough.
- **Cost:** the remaining versions resolve their serializers again after a retirement. A thread that a provider has started still keeps its version.
- **Test:** `DeployedVersionTest`.
