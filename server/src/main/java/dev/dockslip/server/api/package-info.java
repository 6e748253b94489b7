/** The routes of the HTTP API. Each translates a request into calls of the Java client. */
@NullMarked
package dev.dockslip.server.api;

import org.jspecify.annotations.NullMarked;
