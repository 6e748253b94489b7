package dev.dockslip.protocol.message;

/**
 * A key of a listing.
 *
 * @param position orders the entries of all partitions, as unsigned bytes. A scan from this
 *     position starts with this entry
 */
public record KeyEntry(String key, byte[] position) {}
