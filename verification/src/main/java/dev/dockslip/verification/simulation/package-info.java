/**
 * Deterministic simulation of a whole cluster under faults. Start with {@link
 * dev.dockslip.verification.simulation.Simulation}.
 */
@NullMarked
package dev.dockslip.verification.simulation;

import org.jspecify.annotations.NullMarked;
