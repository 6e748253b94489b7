# RETRY-F2: opening a producer sets the time of a survivor with a fast clock

- **Found by** the independent audit of the fix of [DELTA-F2](DELTA-F2-empty-batch-sets-time.md). An empty HTTP batch, which asks for the resume position, left 19 of 40 later timers unfired after 15 s.
- **Cause:** an opening stores its time, from which an anonymous producer expires, so it counts as input for [RECOVER-F8](RECOVER-F8-survivor-alone.md).
- **Considered, and not tried:** storing the log's time instead. After an outage of over a day, a new anonymous producer would expire as soon as the time is confirmed. At format 2, that time also tells whether a named producer was opened after the recovery.
- **Test:** `StaleCopyTest.openingAProducerDoesNotSetThePartitionsTimeFromAFastSurvivor` is the expected failure.

**Since [the online recovery](../recovery.md):** A sole survivor opens no producer until a second clock agrees (`SurvivorClockTest`).
