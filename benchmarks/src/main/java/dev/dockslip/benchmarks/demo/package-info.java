/** The demo: the freight example on three node processes, one of which is killed. */
@NullMarked
package dev.dockslip.benchmarks.demo;

import org.jspecify.annotations.NullMarked;
