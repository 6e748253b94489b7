/** A node's log: one JSON object a line. */
@NullMarked
package dev.dockslip.server.logging;

import org.jspecify.annotations.NullMarked;
