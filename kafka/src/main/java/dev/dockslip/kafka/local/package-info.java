/** Kafka processes on this machine, for tests and benchmarks. */
@NullMarked
package dev.dockslip.kafka.local;

import org.jspecify.annotations.NullMarked;
