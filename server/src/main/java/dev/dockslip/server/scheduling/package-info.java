/** The threads that run partitions and their handlers. See journal/handler-scheduling.md. */
@NullMarked
package dev.dockslip.server.scheduling;

import org.jspecify.annotations.NullMarked;
