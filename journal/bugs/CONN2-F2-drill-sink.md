# A drill's sink made the production sink skip emits

Found by a model tester. A drill ran the production connector file with another topic. The production topic then had 120 of 180 emits, without an error.

**Cause.** A drill keeps the cluster id, so both sinks had one transactional id and one cursor, which did not name its topic.

**Fix.** The checkpoint has the topic. A sink refuses another one before it announces itself or initializes its producer, and again once it has read the final checkpoint. Refusing sinks in drills was no option, since a drill cannot be told from a restore in another region.

**Test.** `TransactionWriterTest.sinkOfAnotherTopicNeitherFencesNorMovesTheCursor`.

**Cost and limits.** One more read of the cursor topic per start. Moving a sink to another topic needs the deletion of its cursor. A cursor is protected from the first start of this release. A drill with the production name and topic is a second instance of that sink.
That case has no expected failure: such a sink presents the same cluster id, name and topic as one that was restored in another region, which must take over, so no assertion could be right for both.
