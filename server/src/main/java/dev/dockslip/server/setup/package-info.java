/** Generates the configuration files, certificates and tokens of a secured cluster. */
@NullMarked
package dev.dockslip.server.setup;

import org.jspecify.annotations.NullMarked;
