/** The due-time index of a partition's timers. */
@NullMarked
package dev.dockslip.engine.timer;

import org.jspecify.annotations.NullMarked;
