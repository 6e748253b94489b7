package dev.dockslip.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;

/**
 * One directory of files, locked for exclusive use until it is closed. Thread-safe; methods block.
 *
 * <p>Creating, renaming and deleting a file are atomic, and are durable after {@link
 * #syncDirectory}.
 */
public interface Disk extends Closeable {
  /**
   * What tells a file from a copy of it.
   *
   * @param inode unchanged by writes and renames; a file created after a deletion may reuse it
   * @param changeTimeNanos the time of the last change, which no copying program can preserve
   * @param creationTimeNanos unchanged by writes, renames and changes of attributes; empty if the
   *     file system does not record it
   */
  record FileIdentity(long inode, long changeTimeNanos, OptionalLong creationTimeNanos) {}

  /**
   * Returns the power of two to which the offset, length and memory address of each read and write
   * are aligned. An interrupted write damages only the blocks that it covers.
   */
  int getBlockBytes();

  /** Returns the names of the files, sorted. */
  List<String> listFiles() throws IOException;

  /** Opens the file {@code name}, which is created empty if it does not exist. */
  DiskFile openFile(String name) throws IOException;

  /** Creates the symbolic link {@code name} to the file {@code target}. */
  void createLink(String name, String target) throws IOException;

  /** Sets the modification time of the link {@code name} itself, if the disk supports that. */
  default void setLinkTime(String name, Instant time) {}

  /**
   * Returns the modification time of the link or file {@code name} itself, or the epoch if it has
   * none.
   */
  default Instant getLinkTime(String name) throws IOException {
    return Instant.EPOCH;
  }

  /** Renames the file {@code source}, replacing any file {@code target}. */
  void renameFile(String source, String target) throws IOException;

  /** Deletes the file {@code name}. */
  void deleteFile(String name) throws IOException;

  /** Makes all earlier creations, renames and deletions durable. */
  void syncDirectory() throws IOException;

  /** Returns the identity of the file {@code name}, without following a symbolic link. */
  FileIdentity getIdentity(String name) throws IOException;

  /** Returns an unpredictable number, with which a writer tells its blocks from stale ones. */
  long createNonce();

  /** Closes all open files and releases the lock. Later operations fail. */
  @Override
  void close() throws IOException;
}
