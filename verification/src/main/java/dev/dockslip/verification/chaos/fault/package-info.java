/** Faults of processes, networks, disks and clocks. None needs support from the node. */
@NullMarked
package dev.dockslip.verification.chaos.fault;

import org.jspecify.annotations.NullMarked;
