/** The syntax and the journaled form of REST requests. Applications do not use this package. */
@NullMarked
package dev.dockslip.api.rest;

import org.jspecify.annotations.NullMarked;
