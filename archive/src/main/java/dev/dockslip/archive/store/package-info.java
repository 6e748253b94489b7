/** The stores that hold an archive. No other package of this module does I/O. */
@NullMarked
package dev.dockslip.archive.store;

import org.jspecify.annotations.NullMarked;
