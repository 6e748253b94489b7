package dev.dockslip.kafka;

import org.jspecify.annotations.Nullable;

/**
 * Which output a sink writes to which topic.
 *
 * @param name the sink's subscription of {@code output}
 * @param cursorTopic the compacted topic that holds the sink's cursors
 * @param partitionCount over how many of the topic's partitions the keys are spread, or null for
 *     the count of the sink's previous run
 */
record SinkSettings(
    String name,
    String output,
    String topic,
    String cursorTopic,
    @Nullable Integer partitionCount) {
  SinkSettings(String name, String output, String topic, String cursorTopic) {
    this(name, output, topic, cursorTopic, /* partitionCount= */ null);
  }
}
