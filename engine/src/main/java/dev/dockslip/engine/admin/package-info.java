/** Operators' commands on keys, dead letters and key types. */
@NullMarked
package dev.dockslip.engine.admin;

import org.jspecify.annotations.NullMarked;
