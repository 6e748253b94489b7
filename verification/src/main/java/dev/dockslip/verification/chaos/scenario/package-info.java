/** The fault scenarios, and what each requires beyond the promises. */
@NullMarked
package dev.dockslip.verification.chaos.scenario;

import org.jspecify.annotations.NullMarked;
