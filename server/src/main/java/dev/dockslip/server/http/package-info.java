/**
 * The HTTP/1.1 transport: connections, routing, authorization and errors. The routes are in {@code
 * server.api}.
 */
@NullMarked
package dev.dockslip.server.http;

import org.jspecify.annotations.NullMarked;
