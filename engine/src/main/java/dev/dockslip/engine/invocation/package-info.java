/** One run of a handler: the context that it sees, and the effects that it collects. */
@NullMarked
package dev.dockslip.engine.invocation;

import org.jspecify.annotations.NullMarked;
