/** The cluster's status, as the command line and the HTTP API report it. */
@NullMarked
package dev.dockslip.server.status;

import org.jspecify.annotations.NullMarked;
