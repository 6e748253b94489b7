package dev.dockslip.kafka;

import org.jspecify.annotations.Nullable;

/**
 * Which topic a source reads, and for which key type.
 *
 * @param name identifies the source's positions in the cluster
 * @param start where the first run begins
 * @param deadLetterTopic receives the records that cannot be events; if null, they stop the source
 */
record SourceSettings(
    String name, String topic, String keyType, Start start, @Nullable String deadLetterTopic) {
  enum Start {
    EARLIEST,
    LATEST
  }

  /** Starts the names of the source's producers. Neither a name nor a topic can contain a slash. */
  String getProducerPrefix() {
    return "kafka/" + name + "/" + topic + "/";
  }
}
