/** Key hashing, placement, limits and the binary encoding that clients and nodes share. */
@NullMarked
package dev.dockslip.protocol;

import org.jspecify.annotations.NullMarked;
