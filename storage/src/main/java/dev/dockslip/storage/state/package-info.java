/**
 * Each partition's rows: a write-back cache in front of a checkpointed, ordered key-value store.
 */
@NullMarked
package dev.dockslip.storage.state;

import org.jspecify.annotations.NullMarked;
