/** Converts rows that earlier formats stored. */
@NullMarked
package dev.dockslip.engine.compat;

import org.jspecify.annotations.NullMarked;
