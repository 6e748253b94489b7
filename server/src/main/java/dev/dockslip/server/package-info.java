/** Runs a node on real threads, disks and sockets. */
@NullMarked
package dev.dockslip.server;

import org.jspecify.annotations.NullMarked;
