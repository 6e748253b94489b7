# OPS-F10: complete firings between a restore and the resend

**Found by** a model tester, on real nodes. A restore lost the ping that had cancelled a timer. The timer fired 100 s after the start with complete inputs, and `enable-calls` then sent its text.

**Cause.** An outage held the watermark for at most a minute, although the partition knew that its loss was not yet accepted.

**Fix.** The watermark stays at its restored value while calls are suspended, and for a minute afterwards, since the manual opens the producers only then.

**Cost.** Firings are incomplete, and idle keys stay, until a minute after `enable-calls --accept-loss`, also in an application without calls.

**Test.** `RestoredWatermarkTest`.
