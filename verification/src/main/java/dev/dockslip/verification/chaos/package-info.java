/**
 * Real node processes under load and faults, and a check of what clients and services saw against
 * every promise. {@link dev.dockslip.verification.chaos.ChaosCommand} is the entry point.
 */
@NullMarked
package dev.dockslip.verification.chaos;

import org.jspecify.annotations.NullMarked;
