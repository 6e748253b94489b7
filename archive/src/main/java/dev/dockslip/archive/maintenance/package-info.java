/** Checks an archive's objects, and deletes the old ones. */
@NullMarked
package dev.dockslip.archive.maintenance;

import org.jspecify.annotations.NullMarked;
