/**
 * What clients, services and handlers observed during a run. Times are nanoseconds since the start
 * of the simulation.
 */
@NullMarked
package dev.dockslip.verification.simulation.history;

import org.jspecify.annotations.NullMarked;
