package dev.dockslip.storage.log;

import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Tells a log directory from a copy of it, without depending on owners, modes or labels.
 *
 * <p>The manifest stores a fingerprint of inodes and creation times, which exposes new files. A
 * restore that overwrites the existing files keeps both, and is exposed by the symbolic link {@code
 * generation-N}, where N is the manifest's generation when the log was last opened or closed. A
 * copying program either creates that link again, which changes the fingerprint, or leaves it
 * beside a manifest of an earlier generation. While the log is open, the link's modification time
 * encodes the current generation, because a backup program would miss a link that is renamed.
 *
 * <p>A file system without creation times gets a fingerprint of the change time of the file {@code
 * identity}, as in the first release. Elsewhere, each opening rewrites that file.
 */
final class DirectoryIdentity {
  static final String FILE_NAME = "identity";

  private static final String LINK_PREFIX = "generation-";

  /** Keeps the seconds of a link's time in the past. */
  private static final long GENERATION_MODULUS = 1L << 30;

  /**
   * The most batches between a backup's copies of the link and of the manifests, which lie in one
   * directory. A truncated time has no checksum, so only this tells it from one that {@code touch}
   * has set.
   */
  private static final long MAX_BACKUP_GENERATION_COUNT = 1L << 26;

  private static final int MICROS_PER_SECOND = 1_000_000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** Bounds the distance between the file times that one batch sets. */
  private static final long WRITE_TOLERANCE_NANOS = 1_000_000_000;

  private final Disk disk;

  DirectoryIdentity(Disk disk) {
    this.disk = disk;
  }

  /** Creates the identity file if it is missing, and makes the directory durable. */
  void createFile() throws IOException {
    try (DiskFile file = disk.openFile(FILE_NAME);
        Arena arena = Arena.ofConfined()) {
      if (file.getSize() == 0) {
        // A data sync persists the change time only together with a change of size.
        file.write(0, Blocks.allocateBuffer(arena, 1, disk.getBlockBytes()));
      }
      file.sync();
    }
    disk.syncDirectory();
  }

  /** Returns whether {@code manifest} was written in this directory, since it was last opened. */
  boolean matchesManifest(Manifest manifest) throws IOException {
    for (String link : listLinks()) {
      if (parseGeneration(link) > manifest.generation()
          || encodesLaterGeneration(disk.getLinkTime(link), manifest.generation())
          || (parseGeneration(link) < manifest.generation() && hasRestoredTimes(link, manifest))) {
        return false;
      }
    }
    return manifest.fingerprint() == computeFingerprint()
        || manifest.fingerprint() == computeChangeTimeFingerprint();
  }

  /** Records, without a sync, that the manifest of {@code generation} is durable. */
  void recordProgress(long openedGeneration, long generation) {
    disk.setLinkTime(LINK_PREFIX + openedGeneration, encodeGeneration(generation));
  }

  /**
   * Returns whether the directory is a copy of a log that was not closed. If the log was in use,
   * {@code manifest} can be newer than the copy of the head segment.
   */
  boolean isCopyOfOpenLog(Manifest manifest) throws IOException {
    return disk.listFiles().contains(FILE_NAME)
        && !matchesManifest(manifest)
        && !listLinks().contains(LINK_PREFIX + manifest.generation());
  }

  /** Leaves exactly one link, which is a new one if {@code isCopy}. */
  void prepareLink(boolean isCopy) throws IOException {
    List<String> links = listLinks();
    if (isCopy || links.size() != 1) {
      for (String link : links) {
        disk.deleteFile(link);
      }
      disk.createLink(LINK_PREFIX + 0, FILE_NAME);
      disk.syncDirectory();
    }
  }

  /**
   * Advances the change time of the identity file, unless {@code manifest} depends on it. A
   * restored manifest of the first release then no longer matches, even if the link is deleted.
   * {@code manifest} must be durable in both files.
   */
  void invalidateChangeTimeFingerprint(Manifest manifest) throws IOException {
    if (manifest.fingerprint() == computeChangeTimeFingerprint()) {
      return;
    }
    try (DiskFile file = disk.openFile(FILE_NAME);
        Arena arena = Arena.ofConfined()) {
      file.write(0, Blocks.allocateBuffer(arena, 1, disk.getBlockBytes()));
      file.sync();
    }
  }

  /** Renames the link, once the manifest of {@code generation} is durable. */
  void recordGeneration(long generation) throws IOException {
    disk.renameFile(listLinks().getFirst(), LINK_PREFIX + generation);
    disk.syncDirectory();
  }

  /** Returns a hash of what a copy cannot reproduce. */
  long computeFingerprint() throws IOException {
    List<String> names = new ArrayList<>(ManifestStore.FILE_NAMES);
    names.addAll(listLinks());
    long fingerprint = 0;
    for (String name : names) {
      Disk.FileIdentity identity = disk.getIdentity(name);
      if (identity.creationTimeNanos().isEmpty()) {
        return computeChangeTimeFingerprint();
      }
      fingerprint =
          mixHash(mixHash(fingerprint, identity.inode()), identity.creationTimeNanos().getAsLong());
    }
    return fingerprint;
  }

  /** The manifests' inodes expose a restore that skips unchanged files, as {@code rsync} does. */
  private long computeChangeTimeFingerprint() throws IOException {
    Disk.FileIdentity identity = disk.getIdentity(FILE_NAME);
    long fingerprint = mixHash(mixHash(0, identity.inode()), identity.changeTimeNanos());
    for (String name : ManifestStore.FILE_NAMES) {
      fingerprint = mixHash(fingerprint, disk.getIdentity(name).inode());
    }
    return fingerprint;
  }

  /**
   * Returns whether the manifests and {@code link} were changed after their last recorded write,
   * while the identity file was not. {@code rsync -a --inplace} does that, since it skips equal
   * files. A recursive change of owners, modes or labels includes the identity file.
   */
  private boolean hasRestoredTimes(String link, Manifest manifest) throws IOException {
    Instant linkTime = disk.getLinkTime(link);
    boolean isTruncated =
        encodesTruncatedGeneration(linkTime, parseGeneration(link))
            && Math.abs(
                    linkTime.getEpochSecond()
                        - Math.floorMod(manifest.generation(), GENERATION_MODULUS))
                <= MAX_BACKUP_GENERATION_COUNT;
    if (!isTruncated && !encodesGeneration(linkTime)) {
      return false;
    }
    long identityChangeNanos = disk.getIdentity(FILE_NAME).changeTimeNanos();
    if (isTruncated) {
      // The backup has truncated the manifests' modification times too.
      identityChangeNanos -= Math.floorMod(identityChangeNanos, NANOS_PER_SECOND);
    }
    for (String name : ManifestStore.FILE_NAMES) {
      long writeNanos = FileTime.from(disk.getLinkTime(name)).to(TimeUnit.NANOSECONDS);
      long changeNanos =
          Math.min(
              disk.getIdentity(name).changeTimeNanos(), disk.getIdentity(link).changeTimeNanos());
      if (changeNanos - WRITE_TOLERANCE_NANOS <= writeNanos || identityChangeNanos > writeNanos) {
        return false;
      }
    }
    return true;
  }

  private List<String> listLinks() throws IOException {
    return disk.listFiles().stream()
        .filter(name -> name.matches(LINK_PREFIX + "[0-9]{1,18}"))
        .toList();
  }

  /** The microseconds are a checksum, so that a time that {@code touch} has set is ignored. */
  private static Instant encodeGeneration(long generation) {
    long seconds = Math.floorMod(generation, GENERATION_MODULUS);
    int micros = 1 + Math.floorMod(mixHash(0, seconds), MICROS_PER_SECOND - 1);
    return Instant.ofEpochSecond(seconds).plus(micros, ChronoUnit.MICROS);
  }

  private static boolean encodesGeneration(Instant time) {
    return time.equals(encodeGeneration(time.getEpochSecond()));
  }

  /**
   * Returns whether {@code time} encodes a generation after {@code openedGeneration}, but in whole
   * seconds, as in GNU tar's default format, or in whole milliseconds.
   */
  private static boolean encodesTruncatedGeneration(Instant time, long openedGeneration) {
    Instant exactTime = encodeGeneration(time.getEpochSecond());
    return time.getEpochSecond() > Math.floorMod(openedGeneration, GENERATION_MODULUS)
        && (time.equals(exactTime.truncatedTo(ChronoUnit.SECONDS))
            || time.equals(exactTime.truncatedTo(ChronoUnit.MILLIS)));
  }

  private static boolean encodesLaterGeneration(Instant time, long generation) {
    long distance = Math.floorMod(time.getEpochSecond() - generation, GENERATION_MODULUS);
    return encodesGeneration(time) && distance > 0 && distance < GENERATION_MODULUS / 2;
  }

  private static long parseGeneration(String link) {
    return Long.parseLong(link.substring(LINK_PREFIX.length()));
  }

  private static long mixHash(long hash, long value) {
    return Long.rotateLeft((hash ^ value) * 0x9e37_79b9_7f4a_7c15L, 31);
  }
}
