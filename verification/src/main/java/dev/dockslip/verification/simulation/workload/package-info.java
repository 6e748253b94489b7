/**
 * The producers, consumers, readers, operator and services of seeded runs. They use the production
 * client, and record what they observe.
 */
@NullMarked
package dev.dockslip.verification.simulation.workload;

import org.jspecify.annotations.NullMarked;
