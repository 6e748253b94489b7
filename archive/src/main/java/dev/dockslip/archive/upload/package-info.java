/** Writes the archive of a running node. */
@NullMarked
package dev.dockslip.archive.upload;

import org.jspecify.annotations.NullMarked;
