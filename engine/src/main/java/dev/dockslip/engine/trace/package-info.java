/** Decides which invocations are traced, and derives their ids. */
@NullMarked
package dev.dockslip.engine.trace;

import org.jspecify.annotations.NullMarked;
