package dev.dockslip.kafka;

/**
 * Which output a sink writes to which topic.
 *
 * @param name the sink's subscription of {@code output}
 * @param cursorTopic the compacted topic that holds the sink's cursors
 */
record SinkSettings(String name, String output, String topic, String cursorTopic) {}
