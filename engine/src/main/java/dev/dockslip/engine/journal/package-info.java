/** The stored form of a partition: its rows, and the log entries that change them. */
@NullMarked
package dev.dockslip.engine.journal;

import org.jspecify.annotations.NullMarked;
