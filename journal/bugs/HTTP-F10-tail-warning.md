# HTTP-F10: `tail` missed emits without a warning

**Found.** By the independent HTTP audit. Warnings covered 87 of 1,000 deleted emits.

**Cause.** A previous sequence of 0 was taken for the first read of `--from-start`, but a partition without
emits has it too.

**Fix.** The first read has its own marker.

**Test.** `TailGapTest`.
