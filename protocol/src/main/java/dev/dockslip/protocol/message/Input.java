package dev.dockslip.protocol.message;

/**
 * An event for one key.
 *
 * @param position positive, and increasing within its producer
 */
public record Input(long position, String keyType, String key, byte[] payload) {}
