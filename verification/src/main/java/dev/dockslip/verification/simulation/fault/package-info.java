/** Injects a seeded sequence of faults that stays within the fault model, and heals them. */
@NullMarked
package dev.dockslip.verification.simulation.fault;

import org.jspecify.annotations.NullMarked;
