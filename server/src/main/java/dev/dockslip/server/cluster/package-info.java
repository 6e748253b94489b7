/** Clusters of real node processes on this machine, for development, tests and benchmarks. */
@NullMarked
package dev.dockslip.server.cluster;

import org.jspecify.annotations.NullMarked;
