# CLIENT-F10: a paused key hid other keys' replies

**Found.** By the independent client audit. Processed inputs ended as `ACCEPTED` at their timeout.

**Cause.** Only the oldest 2,048 accepted inputs were ever queried.

**Fix.** `OutcomeScan` pages through all of them, and skips keys that still wait. The overflow of a query's
answer is no longer sent as a notification, which ended the queries for 10 s.

**Test.** `ProducerQueryTest`, `LateOutcomeTest`.
