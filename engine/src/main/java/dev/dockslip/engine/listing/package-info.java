/** Operations on all keys of a type. */
@NullMarked
package dev.dockslip.engine.listing;

import org.jspecify.annotations.NullMarked;
