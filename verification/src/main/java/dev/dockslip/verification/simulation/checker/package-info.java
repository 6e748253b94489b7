/**
 * One checker per promise. Checkers see only a run's recorded history, and nothing inside the
 * nodes.
 */
@NullMarked
package dev.dockslip.verification.simulation.checker;

import org.jspecify.annotations.NullMarked;
