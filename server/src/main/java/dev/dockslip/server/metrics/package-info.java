/** A node's metrics, in the Prometheus text format. */
@NullMarked
package dev.dockslip.server.metrics;

import org.jspecify.annotations.NullMarked;
