/** The event loop and TCP transport, on Netty. Clients and nodes both use them. */
@NullMarked
package dev.dockslip.client.netty;

import org.jspecify.annotations.NullMarked;
