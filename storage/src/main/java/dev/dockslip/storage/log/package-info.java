/** The write-ahead log that the Raft groups of a node share. */
@NullMarked
package dev.dockslip.storage.log;

import org.jspecify.annotations.NullMarked;
