/**
 * The Java client: producers, consumers, state reads, previews and administration. Start at {@link
 * dev.dockslip.client.DockslipClient}.
 */
@NullMarked
package dev.dockslip.client;

import org.jspecify.annotations.NullMarked;
