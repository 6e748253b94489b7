/**
 * Exactly-once connectors from and to Kafka. They reach the cluster through the public client only.
 */
@NullMarked
package dev.dockslip.kafka;

import org.jspecify.annotations.NullMarked;
