/** One run of a handler: its start, the context that it sees, and the record of its effects. */
@NullMarked
package dev.dockslip.engine.invocation;

import org.jspecify.annotations.NullMarked;
