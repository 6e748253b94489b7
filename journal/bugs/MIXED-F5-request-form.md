# MIXED-F5, EDGE-F3: the form of a request with a sealed type

The independent audit of mixed releases found that old nodes paused the keys whose calls an upgraded node had
journaled. Another audit found that a request declared as a concrete sealed class lost the fields of its
subclass.

**Cause.** The fix of CLIENT-F4 wrote `@type` in untyped positions at any cluster format. Separately,
`encodeOneWay` wrote every sealed type as declared, although only an abstract one has a type serializer.

**Fix.** A subclass is written as its runtime class. Both changes apply from cluster format 3, and a replay
matches both forms. A new cluster has format 2 for its first moments, in which it would lose those fields, so
its founders use the new form at once.

**Test.** `RequestFormatTest`.

**Cost and limits.** Until the format rises, requests have the old form with its omissions.
