/**
 * Fabrenta's freight application. Start with {@link
 * dev.dockslip.examples.freight.FreightApplication}.
 */
@NullMarked
package dev.dockslip.examples.freight;

import org.jspecify.annotations.NullMarked;
