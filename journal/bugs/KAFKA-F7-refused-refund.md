# KAFKA-F7: skipping a refused refund debited the payer twice

**Found by.** The independent connector audit.

**Symptom.** Debits of 98,000 and 100,000 cents for one invoice.

**Cause.** The invocation that made the debit was also the one that paused. `key skip` discarded its
state, and left the due timer set.

**Fix.** That invocation now commits the status `REFUND_REFUSED`. A separate event,
`refund_requested`, tries again and pauses, so skipping it loses nothing.

**Test.** `SettlementRulesTest.skippingARefusedRefundKeepsOneDebitThatCanBeRefunded`.

**Cost.** One more refund request before the pause.
