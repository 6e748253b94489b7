package dev.dockslip.kafka;

import org.jspecify.annotations.Nullable;

/**
 * Which topic a source reads, and for which key type.
 *
 * @param name identifies the source's positions in the cluster
 * @param start where the first run begins
 * @param deadLetterTopic receives the records that cannot be events; if null, they stop the source
 * @param allowsCompaction whether compaction may remove records before the source has read them
 */
record SourceSettings(
    String name,
    String topic,
    String keyType,
    Start start,
    @Nullable String deadLetterTopic,
    boolean allowsCompaction) {
  SourceSettings(
      String name, String topic, String keyType, Start start, @Nullable String deadLetterTopic) {
    this(name, topic, keyType, start, deadLetterTopic, /* allowsCompaction= */ false);
  }

  enum Start {
    EARLIEST,
    LATEST
  }

  /** Starts the names of the source's producers. Neither a name nor a topic can contain a slash. */
  String getProducerPrefix() {
    return "kafka/" + name + "/" + topic + "/";
  }
}
