package dev.dockslip.engine.replication;

/**
 * How a node's CPUs have spent the recent time.
 *
 * @param stolenPercent the time that a hypervisor has withheld, or that other processes have used
 *     on CPUs without idle time
 */
public record CpuSample(int idlePercent, int stolenPercent) {}
