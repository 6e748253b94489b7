/**
 * The application that fault scenarios run. Each invocation emits a receipt, so a consumer of the
 * receipts sees every key's committed history.
 */
@NullMarked
package dev.dockslip.verification.chaos.application;

import org.jspecify.annotations.NullMarked;
