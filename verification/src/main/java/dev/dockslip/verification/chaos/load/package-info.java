/** Producers, consumers and readers that use the public client and record what they see. */
@NullMarked
package dev.dockslip.verification.chaos.load;

import org.jspecify.annotations.NullMarked;
