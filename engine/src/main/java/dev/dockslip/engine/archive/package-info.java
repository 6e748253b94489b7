/** What the engine needs from an archive of its committed logs, and what it offers to one. */
@NullMarked
package dev.dockslip.engine.archive;

import org.jspecify.annotations.NullMarked;
