/**
 * One replica of a partition: the hand-over between the event loop and worker threads, and the rows
 * that follow the log.
 */
@NullMarked
package dev.dockslip.engine.partition;

import org.jspecify.annotations.NullMarked;
