/** Sends the attempts of outside calls. */
@NullMarked
package dev.dockslip.server.calls;

import org.jspecify.annotations.NullMarked;
