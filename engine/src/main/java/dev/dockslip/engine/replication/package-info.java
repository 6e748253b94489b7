/** Runs the Raft groups of one node over its shared log and its connections to peers. */
@NullMarked
package dev.dockslip.engine.replication;

import org.jspecify.annotations.NullMarked;
