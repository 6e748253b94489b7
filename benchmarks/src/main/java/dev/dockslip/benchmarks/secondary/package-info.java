/** Readers and observers that run beside the benchmark's events, with figures of their own. */
@NullMarked
package dev.dockslip.benchmarks.secondary;

import org.jspecify.annotations.NullMarked;
