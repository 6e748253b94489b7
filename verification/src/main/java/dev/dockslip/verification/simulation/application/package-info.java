/**
 * The application that seeded runs execute. Each input's id determines a random script over the
 * whole handler API, and each invocation emits a report from which checkers rebuild its key's
 * history.
 */
@NullMarked
package dev.dockslip.verification.simulation.application;

import org.jspecify.annotations.NullMarked;
