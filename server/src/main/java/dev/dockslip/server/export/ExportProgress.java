package dev.dockslip.server.export;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far an export is.
 *
 * @param source describes the cluster, its history and the query. Only the same one resumes
 * @param byteCount the size of the lines that precede the cursors
 * @param cursors by the index of each unfinished slice; empty before its first page
 */
public record ExportProgress(
    String source, int sliceCount, long keyCount, long byteCount, Map<Integer, String> cursors) {

  public static ExportProgress createInitial(String source, int sliceCount) {
    Map<Integer, String> cursors = new TreeMap<>();
    IntStream.range(0, sliceCount).forEach(slice -> cursors.put(slice, ""));
    return new ExportProgress(source, sliceCount, 0, 0, cursors);
  }

  ExportProgress addPage(
      int slice, @Nullable String nextCursor, long pageKeyCount, long pageBytes) {
    Map<Integer, String> nextCursors = new TreeMap<>(cursors);
    nextCursors.compute(slice, (_, _) -> nextCursor);
    return new ExportProgress(
        source, sliceCount, keyCount + pageKeyCount, byteCount + pageBytes, nextCursors);
  }
}
