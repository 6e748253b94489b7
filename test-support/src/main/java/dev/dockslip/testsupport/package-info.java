/** JUnit extensions for Dockslip's own tests. */
@NullMarked
package dev.dockslip.testsupport;

import org.jspecify.annotations.NullMarked;
