/**
 * The control plane: one Raft group that holds the placement, and the decisions of its leader.
 * Partitions serve and fail over without it.
 */
@NullMarked
package dev.dockslip.engine.control;

import org.jspecify.annotations.NullMarked;
