/** A node's configuration file. docs/cli.md lists its settings. */
@NullMarked
package dev.dockslip.server.config;

import org.jspecify.annotations.NullMarked;
