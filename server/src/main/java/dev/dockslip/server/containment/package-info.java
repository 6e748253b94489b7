/** Keeps application code from stopping the JVM. See journal/containment.md. */
@NullMarked
package dev.dockslip.server.containment;

import org.jspecify.annotations.NullMarked;
