/**
 * The operator's recovery from a lost majority: a poll of all members, a plan, and a new timeline.
 */
@NullMarked
package dev.dockslip.engine.recovery;

import org.jspecify.annotations.NullMarked;
