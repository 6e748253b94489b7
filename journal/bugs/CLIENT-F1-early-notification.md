# CLIENT-F1, CLIENT-F2: outcomes of inputs that were never applied

**Found.** By the independent client audit. A fenced instance reported `PROCESSED` with its successor's
reply, and refused inputs were `ACCEPTED` after a timeout. Simulator seed 21005497 at `3f50a6f` is CLIENT-F2:
a notification for position 28 arrived while its partition's batch was unanswered, and at the timeout
positions 22 and 25, which never committed, were `ACCEPTED`.

**Cause.** A notification names only a producer and a position. `InputLedger` applied it to an unanswered
input, and counted all lower positions as accepted.

**Fix.** The notification is held until the batch's own answer accepts the input.

**Test.** `ProducerNotificationTest`.
