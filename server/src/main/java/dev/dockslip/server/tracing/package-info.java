/** Exports spans through the OpenTelemetry SDK. */
@NullMarked
package dev.dockslip.server.tracing;

import org.jspecify.annotations.NullMarked;
