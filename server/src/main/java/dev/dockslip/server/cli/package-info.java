/** The {@code dockslip} command. docs/cli.md is its manual. */
@NullMarked
package dev.dockslip.server.cli;

import org.jspecify.annotations.NullMarked;
