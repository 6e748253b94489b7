package dev.dockslip.archive.store;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Named objects, which are written whole. A name consists of parts that slashes separate, and a
 * directory's name ends with one. Thread-safe; methods block. A read or listing sees every write
 * that has returned, and fails if it cannot tell whether an object exists.
 */
public interface ObjectStore extends AutoCloseable {
  /** Creates or replaces an object, atomically and durably. After a failure, it may exist. */
  void putObject(String name, byte[] contents) throws IOException;

  /**
   * Like {@link #putObject}. A store that can be unmounted fails unless {@code ancestor}, a
   * directory of {@code name}, exists. It so writes nothing into an empty mount point.
   */
  default void putObjectBelow(String ancestor, String name, byte[] contents) throws IOException {
    putObject(name, contents);
  }

  /** Returns the contents of an object, or null if there is none. */
  byte @Nullable [] getObject(String name) throws IOException;

  /** Like {@link #getObject}, for at most {@code length} bytes from {@code offset} on. */
  byte @Nullable [] getRange(String name, int offset, int length) throws IOException;

  /** Deletes an object, if it exists. */
  void deleteObject(String name) throws IOException;

  /**
   * Lists the first {@code limit} objects directly in {@code directory} that sort after {@code
   * startAfter}. That and the results are relative to {@code directory}.
   */
  List<String> listObjects(String directory, String startAfter, int limit) throws IOException;

  /** Lists the subdirectories of {@code directory} in order, relative to it and without a slash. */
  List<String> listDirectories(String directory) throws IOException;

  /**
   * Lists what unfinished writes have left directly in {@code directory}, relative to it. {@link
   * #deleteObject} removes one, which fails its write if that is still in progress.
   */
  default List<String> listIncompleteUploads(String directory) throws IOException {
    return List.of();
  }

  /**
   * Lists the full names of the deleted or replaced objects, anywhere below {@code directory}, of
   * which the store still keeps a version.
   */
  default List<String> listRetainedVersions(String directory) throws IOException {
    return List.of();
  }

  @Override
  default void close() {}
}
