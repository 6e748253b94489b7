# CLIENT-F11, HTTP-F8: position 2^63 - 1 never settled

**Found.** By the independent client and HTTP audits. A flush or a batch never completed.

**Cause.** That position was also the marker for no unsettled input.

**Fix.** Senders report their settled position, which needs no marker.

**Test.** `ProducerFlushTest`.
