package dev.dockslip.engine.leader;

/**
 * Where a record is in its key's journal, as its main row has it: see {@link KeyRow}.
 *
 * @param estimatedIndex that of the record's entry
 */
record JournalLink(long estimatedIndex, long skipIndex, int skipLength) {}
