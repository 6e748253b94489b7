/** Writes a key type's state as NDJSON. */
@NullMarked
package dev.dockslip.server.export;

import org.jspecify.annotations.NullMarked;
