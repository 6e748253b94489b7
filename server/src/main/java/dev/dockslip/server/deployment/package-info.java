/** Stores, checks and deploys application jars. */
@NullMarked
package dev.dockslip.server.deployment;

import org.jspecify.annotations.NullMarked;
