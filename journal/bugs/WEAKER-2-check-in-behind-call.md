# WEAKER-2, LEADS-F5: an open call delayed the freight check-in

**Found by.** The independent audit of earlier leads, and the review of the promises.

**Symptom.** No check-in fired for 20 minutes behind declined holds.

**Cause.** The example waited without a limit for holds and bookings, on the key of the timer.

**Fix.** The wait ends when the check-in is due, or after a minute, and the call continues
asynchronously. Later tenders are queued in the state, so one hold is open at a time. Using only
`callAsync` was rejected, since no winning tender would get its reply.

**Test.** `FreightRulesTest.checkInFiresWhileHoldIsOpen` and `checkInFiresWhileBookingIsOpen`.

**Cost.** A tender with a slow hold has no reply, and its refusal is an emit instead of a dead
letter. A ping can wait a minute for each call before it, which moves its check-in by as much.
