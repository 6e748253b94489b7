/** Presents journals to users, and replays them against an application. */
@NullMarked
package dev.dockslip.server.journal;

import org.jspecify.annotations.NullMarked;
