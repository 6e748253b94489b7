/** One run: its clients, services, measurements and report. */
@NullMarked
package dev.dockslip.verification.chaos.run;

import org.jspecify.annotations.NullMarked;
