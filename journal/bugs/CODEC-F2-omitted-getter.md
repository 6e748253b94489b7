# CODEC-F2: a moved field was dropped if its getter was omitted

**Found by** the independent codec audit.
With `@JsonInclude(NON_NULL)`, a field that had moved behind a getter was gone after the next write.

**Cause.** The check of MIXED-F14 took a getter whose result is omitted, or that throws, for a property that is never written.

**Fix.** A stored field pauses its key if its property has a writer and the getter does not return the stored value. An omitted result is
compared without `@JsonInclude`, so an empty list may still become a getter.

**Second fix.** A field that became a getter which needs a `@JsonBackReference` paused too, because the check preceded that reference.
It now runs [on the complete value](CODEC-F5-early-getter-call.md).

**Test.** `MovedFieldTest.fieldIsNotDroppedIfItsGetterIsOmittedOrThrows` and `fieldCanBecomeAGetterThatUsesABackReference`.
