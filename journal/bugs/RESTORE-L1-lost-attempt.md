# RESTORE-L1: a restored invocation repeated a lost call as if it were new

**Found by** an independent audit, as a lead from reading, and reproduced in the simulator. A dead letter or a paused invocation was
in a backup, made a call afterwards, and made it again after the restore. The service refused the duplicate while it processed the first
attempt, and that refusal was journaled at once. An at-most-once service got the call twice.

**Cause.** Only the calls that were open in the copy counted as possibly attempted.

**Fix.** A recovery starts a new range of invocation ids. A call of an invocation below that range is stored with
`mayHaveLostAttempt`, and every leader treats it as inherited.

**Rejected.** Ending the wait at the recovery's time plus `maxProcessingTime`. That time comes from the clock of the machine that ran the command.

**Test.** `RestoredInvocationTest`.

**Cost.** Such a call's refusal counts only after `timeout` plus `maxProcessingTime`, however old the restore is. Such an at-most-once call
is never sent, and its handler gets an unknown outcome. A leader of format 2 ignores the flag.
