# KEYS-F6, F11: splits of rows from earlier formats

**Found by** the model tester of keys and upgrades, from two leads of a design review.

## KEYS-F6: processed inputs were reported as accepted

**Symptom.** Inputs waited in inboxes during an upgrade and a split, and then ran. A repeated batch reported 10 of 20 as `accepted`, without their replies.

**Cause.** An outcome of formats 1 to 3 lacks its key's hash, so a split gives it to both sides. Only the key's owner finishes its copy.

**Fix.** When a listing in a parent or child meets such a waiting outcome, it is refused as overloaded, and `OutcomeHashBackfill` starts. That adds the hash to the outcomes of the inputs that wait in the partition,
and deletes the other waiting ones. A final outcome without a hash is listed by the founding partition only.

**Rejected.** Letting a final outcome win in the client fails for an input that is processed without a reply, whose row is deleted. A conversion during the index backfill would miss the clusters that `103c1311` has already upgraded or split.

**Cost.** The first such listing waits for one scan of the partition's inboxes and outcomes.

## KEYS-F11: the parent kept counting moved inbox items

**Symptom.** After an upgrade from format 1 and a split, an empty parent counted 5.7 MB toward its backlog quota.

**Cause.** The cleanup subtracted the inbox's size from the key's main row, which omits items of format 1.

**Fix.** It subtracts each inbox row as it deletes it, and updates the main row in the same entry, as a run does.

**Rejected.** Subtracting the rows and adding the main row's excess at the end needs no write. But a cleanup that spans a rolling upgrade would then count its rows twice or never.

**Cost.** One small patch per moved inbox item.

**Test of both.** `EarlierFormatSplitTest`.
