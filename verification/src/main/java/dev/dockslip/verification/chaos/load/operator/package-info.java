/** Clients that make keys fail, and repair them with the commands of docs/cli.md. */
@NullMarked
package dev.dockslip.verification.chaos.load.operator;

import org.jspecify.annotations.NullMarked;
