/**
 * What applications import. Start with {@link dev.dockslip.api.KeyedHandler} and {@link
 * dev.dockslip.api.Context}.
 */
@NullMarked
package dev.dockslip.api;

import org.jspecify.annotations.NullMarked;
