package dev.dockslip.server.cli;

import dev.dockslip.client.Submission;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.server.ndjson.EventLineParser.Line;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The validated events of one input, in a temporary file, so that nothing is submitted before the
 * last line is known to be valid. It also assigns their positions:
 *
 * <pre>
 * | 0 | event number, from 1 (31 bits) | checksum of the events up to this one (31 bits) | 1 |
 * </pre>
 *
 * <p>The highest position that the cluster holds thus identifies everything that was submitted
 * before it. A producer can also store the position just below an event's, so the last bit carries
 * nothing.
 */
final class EventSpool implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final FileChannel file;
  private final DataOutputStream writer;
  private final CRC32C checksum = new CRC32C();
  private final MessageDigest digest;

  /** Also read by the thread that reports progress. */
  private final AtomicInteger eventCount = new AtomicInteger();

  EventSpool() throws IOException, NoSuchAlgorithmException {
    digest = MessageDigest.getInstance("SHA-256");
    file =
        FileChannel.open(
            Files.createTempFile("dockslip-submit-", ".spool"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    writer =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES));
  }

  /** Returns the number of the event that {@code position} belongs to. */
  static int getEventNumber(long position) {
    return (int) (position >>> Integer.SIZE);
  }

  int getEventCount() {
    return eventCount.get();
  }

  /** Returns a hash of all events. Call it once, after the last. */
  String finishHash() {
    return HexFormat.of().formatHex(digest.digest());
  }

  void appendLine(Line line) {
    Submission submission = line.submission();
    byte[] event =
        new ByteWriter()
            .writeString(submission.keyType())
            .writeString(submission.key())
            .writeBytes(submission.payload())
            .toByteArray();
    checksum.update(event);
    digest.update(event);
    long eventNumber = eventCount.incrementAndGet();
    try {
      writer.writeInt(line.number());
      writer.writeLong(eventNumber << Integer.SIZE | checksum.getValue() | 1);
      writer.writeInt(event.length);
      writer.write(event);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write to the temporary directory, so nothing was submitted: "
              + exception.getMessage(),
          exception);
    }
  }

  /** Returns whether the input starts with the events that led to {@code position}. */
  boolean containsPosition(long position) throws IOException {
    long[] lastPosition = {0};
    readLines(
        Math.min(getEventCount(), getEventNumber(position)),
        line -> lastPosition[0] = line.submission().position());
    return (lastPosition[0] | 1) == (position | 1);
  }

  /** Passes the first {@code count} events, with their positions, to {@code listener}. */
  void readLines(int count, Consumer<Line> listener) throws IOException {
    writer.flush();
    var reader =
        new DataInputStream(
            new BufferedInputStream(Channels.newInputStream(file.position(0)), BUFFER_BYTES));
    for (int index = 0; index < count; index++) {
      int lineNumber = reader.readInt();
      long position = reader.readLong();
      ByteReader event = new ByteReader(reader.readNBytes(reader.readInt()));
      listener.accept(
          new Line(
              lineNumber,
              Submission.ofBytes(event.readString(), event.readString(), event.readBytes())
                  .withPosition(position)));
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
