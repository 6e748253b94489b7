# RESTORE3-F1: a child that got its keys after a recovery paused none for lost calls

Found by a model tester. `recover` from copies that predate the end of a split gave the child a lost interval of 16 ms, at the time of the recovery. No key of the child was paused, and resent events repeated their holds under new ids.

**Cause.** A leader takes the header's time for the start of the lost interval. A child advances that time while it imports, and a recovered parent does not serve before the cutover, so it had no interval to pass on.

**Fix.** The entry that activates the child applies the recovery that the parent's rows lack, with the parent's time as the start. Recording it in the parent would have missed a last batch that was committed before the recovery.

**Cost.** A few reads per split. No format changes.

**Test.** `SplitLostCallTest`.

On three real nodes, 31 of 60 keys with lost calls were paused before the fix, and all 60 after it.
