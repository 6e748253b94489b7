/** The event loop and network that clients and nodes run on, whether real or simulated. */
@NullMarked
package dev.dockslip.protocol.transport;

import org.jspecify.annotations.NullMarked;
