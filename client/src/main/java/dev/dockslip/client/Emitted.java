package dev.dockslip.client;

/**
 * One committed emit. Within an output, {@code partition} and {@code sequence} identify it, and are
 * the same in every delivery.
 *
 * @param sequence counts the partition's emits to the output from 1, without gaps
 */
public record Emitted<T>(
    int partition, long sequence, String keyType, String key, long invocationId, T value) {}
