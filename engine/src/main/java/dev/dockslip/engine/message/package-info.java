/** Delivers committed key-to-key messages from a partition's outboxes. */
@NullMarked
package dev.dockslip.engine.message;

import org.jspecify.annotations.NullMarked;
