/** Admits inputs: producers' epochs and positions, idempotency keys, quotas and outcomes. */
@NullMarked
package dev.dockslip.engine.input;

import org.jspecify.annotations.NullMarked;
