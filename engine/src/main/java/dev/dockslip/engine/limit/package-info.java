/** The bounds on the engine's batches and on its memory. */
@NullMarked
package dev.dockslip.engine.limit;

import org.jspecify.annotations.NullMarked;
