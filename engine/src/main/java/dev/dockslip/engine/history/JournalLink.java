package dev.dockslip.engine.history;

import dev.dockslip.engine.key.KeyRow;

/**
 * Where a record is in its key's journal, as its main row has it: see {@link KeyRow}.
 *
 * @param estimatedIndex that of the record's entry
 */
public record JournalLink(long estimatedIndex, long skipIndex, int skipLength) {}
