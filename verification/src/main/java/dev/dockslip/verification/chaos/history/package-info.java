/**
 * What clients and services sent and received during a run. All times are from {@link
 * dev.dockslip.verification.chaos.history.RunClock}.
 */
@NullMarked
package dev.dockslip.verification.chaos.history;

import org.jspecify.annotations.NullMarked;
