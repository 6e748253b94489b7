/** Invoice settlement with dependent calls, expiring offers and messages between keys. */
@NullMarked
package dev.dockslip.examples.settlement;

import org.jspecify.annotations.NullMarked;
