package dev.dockslip.benchmarks.fleet.application;

import dev.dockslip.examples.freight.SnakeCaseJson;
import org.jspecify.annotations.Nullable;

/**
 * The emit of an event or a firing, about 100 bytes as JSON.
 *
 * @param eventId the shipment's latest event
 * @param detail what a carrier message or dock scan read from the load
 * @param dueAt a firing's due time in epoch milliseconds; null for an event
 */
@SnakeCaseJson
public record FleetUpdate(
    String key,
    String eventId,
    long eventCount,
    long checksum,
    @Nullable String detail,
    @Nullable Long dueAt) {}
