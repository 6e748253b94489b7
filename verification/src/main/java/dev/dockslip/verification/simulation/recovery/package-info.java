/** Runs in which a majority loses data, and an operator restores copies or forces a recovery. */
@NullMarked
package dev.dockslip.verification.simulation.recovery;

import org.jspecify.annotations.NullMarked;
