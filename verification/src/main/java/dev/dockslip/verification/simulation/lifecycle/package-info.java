/** Seeded runs that erase, delete, expire, list, broadcast to and purge keys. */
@NullMarked
package dev.dockslip.verification.simulation.lifecycle;

import org.jspecify.annotations.NullMarked;
