# LEADS-F18: a late event started a deleted shipment again

**Found by.** The independent audit of earlier leads.

**Symptom.** 20 holds and 10 texts for 10 delivered shipments.

**Cause.** The deletion left no marker.

**Fix.** A tombstone remains, and later events become dead letters. A tender after the delivery
places no hold either. Comparing `recorded_at` with the clock was rejected, since it trusts the
sender's clock.

**Test.** `FreightRulesTest.eventsAfterDeletionBecomeDeadLetters` and
`tenderAfterDeliveryPlacesNoHold`.

**Cost.** One small row per delivered shipment, for good.
