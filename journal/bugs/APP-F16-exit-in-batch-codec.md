# APP-F16: a codec's caught exit is not quarantined in a large batch

Found by the independent application audit. 47 to 50 of 200 such events committed with the codec's incomplete value.

**Cause.** The thread that decodes ahead never asked for its violations. Neither did header suppliers and classifiers.

**Fix.** A step with a violation discards its event and ends the task, so the run decodes it again. A supplier or classifier fails.

**Test.** `SharedProcessTest.caughtExitOfCodecInLargeBatchIsQuarantined`. The cost is two loads per event.
