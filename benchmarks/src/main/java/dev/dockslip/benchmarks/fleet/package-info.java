/** The fleet workload's events, and its run on any system. */
@NullMarked
package dev.dockslip.benchmarks.fleet;

import org.jspecify.annotations.NullMarked;
