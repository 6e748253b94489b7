# SEED-F2 and J43: the checker took the wrong copy of an input

**Found by** model testers, with `bin/simulate`. In seed 7703029 of `fbcda552`, an input ran after a firing whose watermark covered it.

**Cause.** An error of `TimersOrderedWithInputs`. A producer instance ended without an outcome for an event, and its successor submitted an equal one. The checker took the first submission's time.
The two had to be equal, to test duplicates, so the history could not show which had run. Choosing by epoch had [failed](../final-simulation.md).

**Fix.** Each such submission has a trace context that names it. The context is no part of the checksum, and reaches the invocation's emit or dead letter. The checker also tells senders apart by instance
and founding partition now. It used the nonce, which split one instance in two and merged parts of several.

**The other seed,** 9300007 of `b17a136c`, was a bug of the product: [J6](J6-late-registration.md).
