/** Seeded runs that destroy all nodes, and restore the cluster from its archive. */
@NullMarked
package dev.dockslip.verification.simulation.restore;

import org.jspecify.annotations.NullMarked;
