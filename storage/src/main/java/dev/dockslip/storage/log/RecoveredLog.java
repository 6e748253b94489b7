package dev.dockslip.storage.log;

import java.util.List;

/**
 * What opening the directory yields. All of it is durable.
 *
 * @param manifest the manifest just written, which holds the position and the condition
 * @param segments in address order, at least one
 * @param unlistedFiles segment files that hold no part of the log
 */
record RecoveredLog(
    ManifestStore manifestStore,
    Manifest manifest,
    LogContents contents,
    List<Segment> segments,
    List<SegmentFile> unlistedFiles) {}
