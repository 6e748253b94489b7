# SETTER-F10: a getter that reads the clock counted as a conversion

**Found by** the independent setter audit. An unchanged record had an annotated getter for the time since its arrival. Its default state of format 1
paused the key, with the error that its accessors convert its fields.

**Cause.** The check of [MIXED-F2](MIXED-F2-plain-state.md) compared JSON that included this getter, whose result differs in every call.

**Fix.** `PlainState` compares JSON without the properties that have only an annotated getter.

**Test.** `StoredDataTest.annotatedGetterThatReadsTheClockIsNotAConversion`.

**Cost.** Two more mappers in a process that reads such state.
