/** Streams committed emits to subscriptions, and stores their cursors. */
@NullMarked
package dev.dockslip.engine.output;

import org.jspecify.annotations.NullMarked;
