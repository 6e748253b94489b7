# KAFKA-F11: U+0000 stopped a partition of the JDBC writer

**Found by.** The independent connector audit.

**Symptom.** 8,800 of 10,001 rows.

**Cause.** PostgreSQL refuses the character in text, and a consumer never skips a batch.

**Fix.** The writer stores U+FFFD instead. Refusing the event would cover neither a shipment's key
nor emits that are already stored.

**Test.** `ShipmentUpdateWriterTest.replacesNulCharacters`.

**Cost.** The table does not distinguish the two characters.
