/**
 * What a partition's leader does: admit inputs, schedule invocations, and turn their results into
 * records. All of it lives for one term, and runs on one thread at a time. Start with {@link
 * dev.dockslip.engine.processor.PartitionProcessor}.
 */
@NullMarked
package dev.dockslip.engine.processor;

import org.jspecify.annotations.NullMarked;
