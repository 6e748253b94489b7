/** The benchmark command, and what it shares with the demo. */
@NullMarked
package dev.dockslip.benchmarks;

import org.jspecify.annotations.NullMarked;
