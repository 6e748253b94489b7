# EDGE-F2: a paused JDBC writer kept a partition from its successor

**Found by** the independent client audit, on PostgreSQL 15. After 60 s of SIGSTOP, 128,636 of 130,000 rows had arrived.
The rest came after SIGCONT.

**Cause.** `idle_in_transaction_session_timeout` runs only after a Sync message. A JDBC batch sends many messages before that,
so a pause among them held the cursor's row lock without a timeout.

**Fix.** The writer inserts first, and then locks, checks and writes its cursor with short statements. The inserts block nobody,
because their table has no unique key, and a refused cursor rolls them back.

**Rejected.** `transaction_timeout` needs PostgreSQL 17, and ending the blocking backend needs a privilege.

**Test.** `ShipmentUpdateWriterTest.successorTakesOverWhileAnInstanceInsertsItsRows`, on H2. In the audit's case, all rows arrive
while a backend of the paused writer is still active.

**Cost and limits.** A superseded instance inserts one batch in vain. A paused transaction stays open, and holds back vacuuming.
A copy of the writer whose inserts lock rows needs `transaction_timeout`.

**Verdict.** A second independent audit confirmed the fix on real processes, with further faults, and found no record lost, repeated or skipped.
