package dev.dockslip.storage.state;

import java.util.List;

/**
 * Keys of point rows, in an order that all replicas of a cluster share.
 *
 * @param keys may be empty, even if pages follow
 * @param nextPosition where the next page starts, or 0 after the last one
 */
public record PointKeyPage(List<byte[]> keys, long nextPosition) {}
