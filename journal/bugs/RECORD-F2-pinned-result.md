# RECORD-F2: a result on the old version met the state of the new one

Found by the independent audit of the record. After a deployment that added a state field, 20 of 20 keys paused
when the results of their earlier calls arrived.

**Cause.** The fix of UPGRADE-F1 pinned `onCallResult` to the version of its call, but the key can run a later
version meanwhile. With `Codec.json`, the old version would even drop the new field without an error.

**Fix.** If such a run cannot decode a state value, or decodes fewer properties than are stored, the pin is
released and the current version runs the result. This counts as no failure.

**Test.** `CallVersionTest.resultRunsOnTheCurrentVersionIfThatHasAddedAFieldToTheState`.

**Cost and limits.** One more run of the handler. A write without a read is not detected. Counting properties missed
[changed types](OVERLOAD-F1-narrowed-state.md), and was replaced.
