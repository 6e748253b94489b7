/** The benchmark's workload: its application, and the events that a seed determines. */
@NullMarked
package dev.dockslip.benchmarks.workload;

import org.jspecify.annotations.NullMarked;
