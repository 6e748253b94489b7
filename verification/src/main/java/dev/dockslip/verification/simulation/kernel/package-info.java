/**
 * A cluster of production nodes on one thread, with a simulated clock, network, disks and threads.
 * It has no workload or fault schedule of its own, so seeded runs and scripted tests share it.
 */
@NullMarked
package dev.dockslip.verification.simulation.kernel;

import org.jspecify.annotations.NullMarked;
