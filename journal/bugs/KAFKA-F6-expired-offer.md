# KAFKA-F6: expired offers were accepted after an outage

**Found by.** The independent connector audit.

**Symptom.** 50 of 50 late acceptances were paid at a discount.

**Cause.** The handler relied on the expiry timer running first, which does not hold in the grace
period.

**Fix.** It compares `now()` with the due times of both timers.

**Test.** `SettlementRulesTest.ignoresAnAcceptanceThatOvertakesADueTimer`.

**Cost.** An acceptance that an outage delays past the expiry is late, and its invoice is paid in
full.
