/** The messages between clients and nodes, and their encoding. */
@NullMarked
package dev.dockslip.protocol.message;

import org.jspecify.annotations.NullMarked;
