package dev.dockslip.engine.replication;

/**
 * How a node's CPUs have spent the recent time.
 *
 * @param stolenPercent the time that a hypervisor has withheld, which is not idle
 */
public record CpuSample(int idlePercent, int stolenPercent) {}
