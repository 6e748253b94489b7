package dev.dockslip.server.setup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Collects new files, so that none is written unless all are valid and none exists. */
final class PendingFiles {
  private record Content(String text, String permissions) {}

  private final Map<Path, Content> contents = new LinkedHashMap<>();

  void addPublicFile(Path file, String text) {
    contents.put(file, new Content(text, "rw-r--r--"));
  }

  void addPrivateFile(Path file, String text) {
    contents.put(file, new Content(text, "rw-------"));
  }

  void writeAll() throws IOException {
    for (Path file : contents.keySet()) {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new FileAlreadyExistsException(file.toString(), null, "nothing was written");
      }
    }
    for (Map.Entry<Path, Content> entry : contents.entrySet()) {
      writeFile(entry.getKey(), entry.getValue());
    }
  }

  private static void writeFile(Path file, Content content) throws IOException {
    Path directory = requireNonNull(file.getParent());
    DurableFiles.createDirectories(directory);
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(
                PosixFilePermissions.fromString(content.permissions())))) {
      ByteBuffer bytes = UTF_8.encode(content.text());
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
      channel.force(true);
    }
    DurableFiles.syncPath(directory);
  }
}
