/**
 * The file operations of the write-ahead log, behind an interface that a simulator can implement.
 */
@NullMarked
package dev.dockslip.storage.disk;

import org.jspecify.annotations.NullMarked;
