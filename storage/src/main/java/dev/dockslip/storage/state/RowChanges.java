package dev.dockslip.storage.state;

/** Uncheckpointed puts and deletions of one partition. */
public final class RowChanges {}
