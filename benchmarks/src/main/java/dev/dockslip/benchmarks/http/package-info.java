/** Submits the workload through the HTTP API. */
@NullMarked
package dev.dockslip.benchmarks.http;

import org.jspecify.annotations.NullMarked;
