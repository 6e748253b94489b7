/** A node's HTTP listener. */
@NullMarked
package dev.dockslip.server.http;

import org.jspecify.annotations.NullMarked;
