/** The Raft consensus state machine. It has no I/O, threads or clock. */
@NullMarked
package dev.dockslip.raft;

import org.jspecify.annotations.NullMarked;
