# CLIENT-F15: a null argument stopped unrelated requests

**Found.** By the independent client audit. After a node's restart, consumers stopped for good.

**Cause.** Encoding threw on the event loop at each route reset, so later requests were not resent.

**Fix.** Calls and commands are first encoded on the caller's thread, and throw `IllegalArgumentException`
there.

**Test.** `NullArgumentTest`.

**Attempts and cost.** Those requests are encoded twice. Producer batches are not.
