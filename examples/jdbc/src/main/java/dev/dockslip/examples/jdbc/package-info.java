/** A consumer that writes an output to a relational database exactly once. */
@NullMarked
package dev.dockslip.examples.jdbc;

import org.jspecify.annotations.NullMarked;
