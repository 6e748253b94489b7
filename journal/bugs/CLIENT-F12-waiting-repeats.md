# CLIENT-F12: waiting repeats exhausted the heap

**Found.** By the independent client audit. Two of three nodes stopped.

**Cause.** Each waiting repeat got a copy of a large reply in one step.

**Fix.** Once response memory is exhausted, the others get `ACCEPTED`, and can repeat the event.

**Test.** `RepeatedInputTest.waitingRepeatsGetNoMoreRepliesThanResponseMemoryHolds`.
