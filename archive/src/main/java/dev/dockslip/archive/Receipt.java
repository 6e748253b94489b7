package dev.dockslip.archive;

import java.util.Map;

/**
 * The uploads on which a node relied when it last sent calls with archived intents. Without it, the
 * loss of a partition's newest segments would look like an earlier end of its uploads.
 *
 * @param name that of the object
 * @param archivedIndexes by partition, the index up to which the store had confirmed the log
 */
public record Receipt(String name, Map<Integer, Long> archivedIndexes) {}
