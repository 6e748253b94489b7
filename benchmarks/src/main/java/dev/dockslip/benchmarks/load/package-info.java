/** Sends a workload on a schedule, consumes its emits, and measures both. */
@NullMarked
package dev.dockslip.benchmarks.load;

import org.jspecify.annotations.NullMarked;
