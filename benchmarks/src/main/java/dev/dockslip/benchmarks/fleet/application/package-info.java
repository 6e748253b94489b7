/** The application of the fleet workload. It uses the public API and the default codecs. */
@NullMarked
package dev.dockslip.benchmarks.fleet.application;

import org.jspecify.annotations.NullMarked;
