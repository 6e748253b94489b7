package dev.dockslip.examples.freight.mock;

import dev.dockslip.api.Codec;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The attempts of one service, one JSON object per line, in {@code <service>.v1.jsonl}. A line
 * reaches the operating system before its response is sent, so it survives the process.
 */
public final class AttemptLog implements AutoCloseable {
  private static final Codec<Attempt> CODEC = Codec.strictJson(Attempt.class);
  private static final int BUFFER_BYTES = 1 << 16;

  private final OutputStream output;

  AttemptLog(Path directory, ServiceName service) throws IOException {
    Files.createDirectories(directory);
    output =
        new BufferedOutputStream(
            new FileOutputStream(getPath(directory, service).toFile(), /* append= */ true),
            BUFFER_BYTES);
  }

  /** Returns the attempts of {@code service} in order of arrival. The service may be running. */
  public static List<Attempt> readAttempts(Path directory, ServiceName service) throws IOException {
    List<Attempt> attempts = new ArrayList<>();
    forEachAttempt(directory, service, attempts::add);
    return attempts;
  }

  /** Like {@link #readAttempts}, in constant memory. A line still being written is left out. */
  public static void forEachAttempt(Path directory, ServiceName service, Consumer<Attempt> action)
      throws IOException {
    try (InputStream input = Files.newInputStream(getPath(directory, service))) {
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        int start = 0;
        for (int index = 0; index < length; index++) {
          if (buffer[index] == '\n') {
            line.write(buffer, start, index - start);
            action.accept(CODEC.decode(line.toByteArray()));
            line.reset();
            start = index + 1;
          }
        }
        line.write(buffer, start, length - start);
      }
    }
  }

  void append(Attempt attempt) throws IOException {
    byte[] json = CODEC.encode(attempt);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    output.write(line);
  }

  void flush() throws IOException {
    output.flush();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private static Path getPath(Path directory, ServiceName service) {
    return directory.resolve(service.getPathSegment() + ".v1.jsonl");
  }
}
