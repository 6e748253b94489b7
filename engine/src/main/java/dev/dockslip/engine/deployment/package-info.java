/** Makes a node run the application versions that the cluster's placement names. */
@NullMarked
package dev.dockslip.engine.deployment;

import org.jspecify.annotations.NullMarked;
