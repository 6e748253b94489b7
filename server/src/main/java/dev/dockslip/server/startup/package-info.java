/** What shortens a node's start: the JVM's ahead-of-time cache, and its training. */
@NullMarked
package dev.dockslip.server.startup;

import org.jspecify.annotations.NullMarked;
