/** Runs a handler again over a key's records, and compares what it does with what they hold. */
@NullMarked
package dev.dockslip.engine.replay;

import org.jspecify.annotations.NullMarked;
