/** Reads a key's invocation records from the log. */
@NullMarked
package dev.dockslip.engine.history;

import org.jspecify.annotations.NullMarked;
