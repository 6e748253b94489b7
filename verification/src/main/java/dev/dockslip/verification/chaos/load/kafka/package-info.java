/** A Kafka broker, the connectors, and clients of their topics that record what they observe. */
@NullMarked
package dev.dockslip.verification.chaos.load.kafka;

import org.jspecify.annotations.NullMarked;
