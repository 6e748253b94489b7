/** Splits: the copy of a hash range from a parent to its child. See journal/partition-split.md. */
@NullMarked
package dev.dockslip.engine.split;

import org.jspecify.annotations.NullMarked;
