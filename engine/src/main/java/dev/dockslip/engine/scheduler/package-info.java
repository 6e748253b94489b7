/** Decides which of a partition's work runs next. */
@NullMarked
package dev.dockslip.engine.scheduler;

import org.jspecify.annotations.NullMarked;
