package dev.dockslip.server.export;

import dev.dockslip.server.http.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * An export's file. Until it is complete, its lines are in FILE.partial, and FILE.progress tells
 * how many of them are durable and where to continue.
 */
public final class ExportFile implements Closeable {
  private final Path file;
  private final Path partialFile;
  private final Path progressFile;
  private final FileChannel channel;

  public ExportFile(Path file) throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new IllegalArgumentException("--output " + file + " is not a regular file");
    }
    this.file = file;
    partialFile = addSuffix(file, ".partial");
    progressFile = addSuffix(file, ".progress");
    channel = FileChannel.open(partialFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IllegalStateException("another export is writing " + partialFile);
    }
  }

  /** Returns the saved progress or else {@code initial}, and drops the lines that follow it. */
  public ExportProgress resumeExport(ExportProgress initial) throws IOException {
    ExportProgress progress = Files.exists(progressFile) ? readProgress() : initial;
    if (!progress.source().equals(initial.source())) {
      throw createRefusal("is for " + progress.source() + ", not for " + initial.source());
    }
    if (channel.size() < progress.byteCount()) {
      throw createRefusal(
          "expects %d bytes in %s, which has %d"
              .formatted(progress.byteCount(), partialFile, channel.size()));
    }
    channel.truncate(progress.byteCount()).position(progress.byteCount());
    return progress;
  }

  public OutputStream getStream() {
    return Channels.newOutputStream(channel);
  }

  /** Stores {@code progress}, whose lines have been written. */
  public void saveProgress(ExportProgress progress) throws IOException {
    channel.force(/* metaData= */ true);
    Path temporaryFile = addSuffix(progressFile, ".new");
    Files.write(
        temporaryFile,
        Json.encode(progress),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, progressFile, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Gives the complete export its name, which replaces an earlier one. */
  public void finishExport() throws IOException {
    channel.force(/* metaData= */ true);
    Files.deleteIfExists(progressFile);
    Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private ExportProgress readProgress() throws IOException {
    try {
      ExportProgress progress = Json.decode(Files.readAllBytes(progressFile), ExportProgress.class);
      if (progress.source() == null || progress.cursors() == null) {
        throw new IllegalArgumentException("source or cursors is missing");
      }
      return progress;
    } catch (IllegalArgumentException exception) {
      throw createRefusal("is damaged (" + exception.getMessage() + ")");
    }
  }

  private IllegalStateException createRefusal(String reason) {
    return new IllegalStateException(
        progressFile + " " + reason + "; delete that file to start again");
  }

  private static Path addSuffix(Path path, String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }
}
