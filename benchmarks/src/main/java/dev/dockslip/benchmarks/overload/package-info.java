/** Offers more than the capacity, and measures what that costs. */
@NullMarked
package dev.dockslip.benchmarks.overload;

import org.jspecify.annotations.NullMarked;
