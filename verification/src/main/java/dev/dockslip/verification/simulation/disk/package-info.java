/** A seeded in-memory disk with the failure modes of a real one. */
@NullMarked
package dev.dockslip.verification.simulation.disk;

import org.jspecify.annotations.NullMarked;
