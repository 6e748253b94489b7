# OVERLOAD-F1: a result on the old version narrowed committed state

**Found by** the independent overload audit. A deployment changed a `Set` to a `List`, or a `float` to a `double`. A key stored such a
value, and then the result of an earlier call ran on the old version, which rewrote it without its duplicates or digits.

**Cause.** The check of [RECORD-F2](RECORD-F2-pinned-result.md) only counted the properties of `Codec.json` state.

**Fix.** Such a run encodes each value that it reads, with any codec. Unless that gives what is stored, the current version runs
the result. Migrated values and the getters of default state do not count.

**Test.** `CallVersionTest.resultDoesNotRewriteStateWithANarrowerType`, `resultKeepsItsVersionIfTheStateKeepsItsClass` and `RewrittenStateTest`.

**Cost and limits.** One encoding per read, in those runs only. State does not record its writer. So the current version also runs the
result, as in `3f50a6f`, if a still older class wrote the state, or if a codec's bytes vary, as with encryption or a time-dependent getter in `Codec.json`.
