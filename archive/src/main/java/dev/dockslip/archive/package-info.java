/**
 * The archive of a cluster: each partition's committed log and occasional checkpoints, as objects.
 * This package has their names and formats. docs/backup.md describes the behaviour.
 */
@NullMarked
package dev.dockslip.archive;

import org.jspecify.annotations.NullMarked;
