# CONNECT-F1: an approach during a slow hold booked no dock

**Found by** the independent connector audit. With the payment service down for 70 s, 0 of 20 shipments got a dock. The fix of
[LEADS-F5](WEAKER-2-check-in-behind-call.md) caused that.

**Cause.** Events no longer wait for a slow hold, and `bookDock` took the missing contract for a missing tender.

**Fix.** The approach is stored, and the hold's result books the dock. A check-in without a device texts the open tender's driver.

**Rejected.** Booking if the status is still `approaching`, since any later message replaces it. Preferring the open tender's phone
to the device, since that tender may be refused.

**Test.** `FreightRulesTest.approachDuringOpenHoldBooksDockOnceItIsPlaced` and `checkInWithoutDeviceTextsDriverOfOpenHold`.
