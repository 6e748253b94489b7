/**
 * Runs an application on the production engine inside a unit test. Start at {@link
 * dev.dockslip.testkit.TestRuntime}.
 */
@NullMarked
package dev.dockslip.testkit;

import org.jspecify.annotations.NullMarked;
