/**
 * The benchmark's path from a Kafka topic, through the connectors and the cluster, to another
 * topic.
 */
@NullMarked
package dev.dockslip.benchmarks.kafka;

import org.jspecify.annotations.NullMarked;
