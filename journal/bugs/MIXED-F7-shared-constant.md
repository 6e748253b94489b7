# MIXED-F7: an unmodifiable constant in two fields paused the key

**Found by** the independent upgrade audit. The fix of [CLIENT-F6](CLIENT-F6-shared-object.md) caused it.

**Cause.** The container behind a wrapper counted as shared and mutable, even if no reference could modify it.

**Fix.** `ValueComparison` refuses a shared container only if some reference to it is not an unmodifiable wrapper.

**Test.** `SilentChangeTest.fieldsMayShareAContainerThatNoneCanModify`.

**Cost.** Such a value is decoded and compared at each write.
