/**
 * What a partition's leader does: admit inputs, schedule invocations, and turn their results into
 * records. All of it lives for one term, and runs on one thread at a time. Start with {@link
 * dev.dockslip.engine.leader.Leader}.
 */
@NullMarked
package dev.dockslip.engine.leader;

import org.jspecify.annotations.NullMarked;
