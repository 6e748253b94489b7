/**
 * Plain counters and samples for a monitoring system to read. Nothing in the engine depends on
 * their values.
 */
@NullMarked
package dev.dockslip.engine.metrics;

import org.jspecify.annotations.NullMarked;
