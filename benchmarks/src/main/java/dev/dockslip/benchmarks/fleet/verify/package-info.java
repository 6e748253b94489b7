/** Checks the emits, firings, calls and stored data of a fleet run. */
@NullMarked
package dev.dockslip.benchmarks.fleet.verify;

import org.jspecify.annotations.NullMarked;
