# MIXED-F10: a stored non-ASCII idempotency key was refused

**Found.** By the independent audit of mixed releases. It was a regression from the fix of LEADS-F9. A repeat
across the upgrade got 400, and its sender applied the event again under the percent-encoded key.

**Cause.** The header was refused before any lookup.

**Fix.** Such a key is decoded as before, and submitted with itself as its predecessor. So it finds a stored
event, and cannot create one. The 400 follows only if there is none.

**Test.** `HttpApiTest.repeatFindsAKeyOutsideAsciiThatAnEarlierReleaseStored`.

**Attempts and cost.** The refusal now takes a request to the partition.
