/** Loads each version of an application in isolation. See journal/application-isolation.md. */
@NullMarked
package dev.dockslip.server.application;

import org.jspecify.annotations.NullMarked;
