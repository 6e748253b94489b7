/**
 * A Dockslip node without threads, sockets or clocks of its own. Start with {@link
 * dev.dockslip.engine.Node}.
 */
@NullMarked
package dev.dockslip.engine;

import org.jspecify.annotations.NullMarked;
