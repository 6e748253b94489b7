/** A key's main row, and how a leader loads, writes and reads it. */
@NullMarked
package dev.dockslip.engine.key;

import org.jspecify.annotations.NullMarked;
