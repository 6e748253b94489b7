/** Chooses a consistent cut of an archive, and rebuilds the partitions' rows at it. */
@NullMarked
package dev.dockslip.archive.restore;

import org.jspecify.annotations.NullMarked;
