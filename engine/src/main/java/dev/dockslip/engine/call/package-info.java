/**
 * Stores committed calls, and sends them to their services until each has a definite result or its
 * deadline passes.
 */
@NullMarked
package dev.dockslip.engine.call;

import org.jspecify.annotations.NullMarked;
