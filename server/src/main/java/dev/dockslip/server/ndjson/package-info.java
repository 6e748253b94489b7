/** The line format of events, which the HTTP API and {@code dockslip submit} share. */
@NullMarked
package dev.dockslip.server.ndjson;

import org.jspecify.annotations.NullMarked;
