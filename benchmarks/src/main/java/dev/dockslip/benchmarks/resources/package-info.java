/** Measures the servers' use of resources from outside, through the operating system. */
@NullMarked
package dev.dockslip.benchmarks.resources;

import org.jspecify.annotations.NullMarked;
