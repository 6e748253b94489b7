# K7: one key blocks the others of its partition (open)

**Found by** the developers, who had documented it: the emits, asynchronous calls or dead letters of one key can fill
`limits.backlog`, and one full inbox blocks a producer with source positions.

**Cause.** Only inboxes are counted per key. A source position cannot skip an event.

**No fix has been tried.** Emits are stored in blocks that mix keys, so a quota per key needs a stored counter that each
acknowledgement updates. Nothing is lost: input is refused until the backlog drains.

**Test.** `ResourceLimitTest.emitsOfOneKeyDoNotBlockAnother`, an expected failure.
