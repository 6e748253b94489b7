/** Checks the emits, the stored state and the service's call log of a run against its workload. */
@NullMarked
package dev.dockslip.benchmarks.verify;

import org.jspecify.annotations.NullMarked;
