# Independent test of values, positions and consumer handovers

Three real nodes with heaps of 512 MiB shared four cores of a busy machine, so the times below show only orders of magnitude.

## Method

- **Values.** About 135 pairs of a handwritten Java class and JSON were decoded with `57d229ee` and with the new code, and written as a message and as state.
  23 further values covered singletons, views and the JDK's types.
- **Upgrade.** A cluster of `57d229ee` stored the 86 pairs that it could decode as state, timer payloads and inbox items of paused keys. All nodes were stopped, and
  the new ones read them. An HTTP producer had closed, and a Java producer had halted with inputs in flight.
- **Positions.** A Java producer reopened its name at random, mostly after an abort, and resent from up to 300 events before its resume position. An HTTP client
  pipelined one to five batches to any node, with other boundaries, member order, escapes and compression, and dropped a fifth of its connections.
  Both put other events under used positions. Handlers kept a count, a sum and the order per key.
- **Consumers.** Up to five instances without a cursor store, with handlers of 0 to 1,500 ms, joined and closed at random beside that load.

## Finds

| input | result before | now | test |
| --- | --- | --- | --- |
| `{"name":"Ada"}` for a class with `mName` and `getName()`, but no setter | null, silently | undecodable, with the remedy | `HandwrittenClassTest` |
| An absent `unit`, with `String unit = "kg"` and constructors for `(id)` and `(id, unit)` | null | `"kg"` | the same |
| `amount_cents` within a `@JsonMerge` property | 0 | read | the same |
| `1782896400000.000000000` for an `Instant` | the year 58467 | needs `@NumericTime` | the same |
| An instance that only its own class's static array, list or map holds | came back as a copy | the write fails | the same |
| An absent optional property of a class with a nested builder, or whose constructor converts another argument | undecodable; `57d229ee` read it | read, with the builder's defaults | the same |
| A `UUID` without hyphens | undecodable | read | the same |
| A rebalance during an outage of over 5 s | 311 of 80,003 emits repeated | the release waits | `ConsumerHandoverTest` |
| A gzip batch of line breaks | 413 after 16.7 s, for which the node answered no HTTP request | 413 after 0.4 s | `EventLineParserTest` |
| A gzip body of 1,500,000 empty members | the connection closed without a response: the JDK recurses per member | refused as corrupt | `GzipMemberTest` |

The repeats were found by accident: `cluster up`, meant to restart one node, restarts all of them. The manual stated the 5 s, but only a close needs a
timeout, since the next owner cannot claim during the outage either. The real run also closed instances during the outages, and those can still repeat.

Reading `name` into `mName` by its prefix was rejected. It misses `tagList` behind `getTags()`, and would change the JSON that such classes write.
The check calls the getter instead. That initializes a Kotlin `lazy` property, so one class of `experiments/value-classes` can now be written as a message.

## What held

- State and timer payloads read as before the upgrade. Inbox items differed only by declared defaults and other spellings, and by SPELLING-F2.
- Resends from before the upgrade were `POSITION_USED`, and were not applied again.
- With three kills and one SIGTERM, 92,560 events of the Java producer and 38,945 over HTTP were each applied once, in order. No honest resend got `CONFLICT`.
  None of the 640 Java events and 53 batches with another event was answered as accepted. Restarts of all nodes gave the same result.
- A conflict above the resume position, with a pipelined batch behind it, got 409 with `unknown`, and the later honest resend was accepted.
- In the same run, with the fixes, 85 joins and closes delivered each of 131,505 emits once.
- Batches that expand to 50 MiB or 10 GB got 413 within 0.5 s. With 32 at once, all got 413, but other requests of the node waited for up to 7 s.

## Open

- `insured` is taken for the absent boolean `isInsured` only if it holds a spelling of a boolean, or [one with a typo](bugs/SPELLING-F2-misspelled-boolean.md), which is refused.
  The prefix needs a capital or a separator after it, since `issued` once filled an absent `sued`.
- A class whose constructor converts or reorders its arguments, and which also has an initializer, cannot omit that property.
- Not tried: stored dead letters and emits across the upgrade, and data of formats 1 and 2.
