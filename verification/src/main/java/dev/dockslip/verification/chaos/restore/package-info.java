/** The scenario that destroys all nodes under load, and restores the cluster from its archive. */
@NullMarked
package dev.dockslip.verification.chaos.restore;

import org.jspecify.annotations.NullMarked;
