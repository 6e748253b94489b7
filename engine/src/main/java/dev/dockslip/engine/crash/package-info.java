/** Finds the inputs that end the processes which run them. See journal/crash-evidence.md. */
@NullMarked
package dev.dockslip.engine.crash;

import org.jspecify.annotations.NullMarked;
