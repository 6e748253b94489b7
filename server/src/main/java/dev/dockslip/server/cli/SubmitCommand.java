package dev.dockslip.server.cli;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.ndjson.EventLineParser;
import dev.dockslip.server.ndjson.EventLineParser.Line;
import dev.dockslip.server.ndjson.InvalidLineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Validates an NDJSON input, and then submits it through a named producer. */
@Command(
    name = "submit",
    description = {
      "Submit the events of an NDJSON file, exactly once. Run it again to resume.",
      "Each line is {\"key_type\": ..., \"key\": ..., \"event\": ...}."
    })
final class SubmitCommand extends AdminCommand {
  private static final Path STANDARD_INPUT = Path.of("-");
  private static final int CHUNK_BYTES = 1 << 16;
  private static final long BUFFER_BYTES = 8 << 20;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "The events (default: standard input).")
  Path file = STANDARD_INPUT;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "Identifies the input across runs (default: the file's name, or a hash of a stream).")
  @Nullable String name;

  @Override
  void execute(DockslipClient client) {
    try (EventSpool spool = new EventSpool()) {
      readEvents(client, spool);
      submitEvents(client, spool, chooseName(spool));
    } catch (IOException | NoSuchAlgorithmException exception) {
      throw new IllegalStateException(
          "cannot submit " + describeInput() + ": " + exception, exception);
    }
  }

  private void readEvents(DockslipClient client, EventSpool spool) throws IOException {
    EventLineParser parser =
        new EventLineParser(
            line -> {
              if (line.idempotencyKey() != null) {
                throw new IllegalArgumentException(
                    "field 'idempotency_key' is for POST /v1/events; this command deduplicates by position");
              }
              client.checkKeyType(line.submission().keyType());
              spool.appendLine(line);
            });
    try (InputStream input = file.equals(STANDARD_INPUT) ? System.in : Files.newInputStream(file);
        var _ =
            new ProgressReporter(output, () -> "Validated " + spool.getEventCount() + " events")) {
      for (byte[] chunk = input.readNBytes(CHUNK_BYTES);
          chunk.length > 0;
          chunk = input.readNBytes(CHUNK_BYTES)) {
        parser.addBytes(chunk);
      }
      parser.finishInput();
    } catch (InvalidLineException exception) {
      throw new IllegalArgumentException(
          OutputFormat.escapeControlCharacters(
              describeInput() + ": " + exception.getMessage() + "; nothing was submitted"),
          exception);
    }
  }

  /** The name of a pipe, such as {@code /dev/fd/63}, says nothing about its contents. */
  private String chooseName(EventSpool spool) {
    if (name != null) {
      return name;
    }
    return !file.equals(STANDARD_INPUT) && Files.isRegularFile(file)
        ? file.getFileName().toString()
        : spool.finishHash();
  }

  private void submitEvents(DockslipClient client, EventSpool spool, String inputName)
      throws IOException {
    Producer producer =
        client.openProducer(
            ProducerSettings.named("submit/" + inputName)
                .withDeliveryTimeout(Duration.ofSeconds(timeoutSeconds))
                .withTimeoutRestartOnProgress()
                .withMaxBufferedBytes(BUFFER_BYTES));
    if (!spool.containsPosition(producer.getHighestPosition())) {
      throw new IllegalArgumentException(
          "%s does not start with the %d events that were submitted under the name '%s'; nothing was submitted. Restore those events to resume, or pass another --name to submit all events as new ones"
              .formatted(
                  describeInput(),
                  EventSpool.getEventNumber(producer.getHighestPosition()),
                  inputName));
    }
    SubmitTally tally = new SubmitTally(inputName, spool.getEventCount());
    String error = null;
    try (var _ = new ProgressReporter(output, () -> tally.getResult().formatCounts());
        producer) {
      producer.readEarlierFailures(/* firstPosition= */ 1, tally::addEarlierFailure).join();
      spool.readLines(spool.getEventCount(), line -> submitLine(producer, line, tally));
    } catch (DockslipException | CompletionException | IOException exception) {
      error =
          (exception instanceof CompletionException
                      ? requireNonNull(exception.getCause())
                      : exception)
                  .getMessage()
              + "; the input is partly applied, and the same command resumes it without duplicates";
    }
    printTally(tally.getResult(), error);
  }

  private static void submitLine(Producer producer, Line line, SubmitTally tally) {
    if (line.submission().position() <= producer.getResumePosition()) {
      tally.addDuplicate(line.number(), line.submission().position());
    } else {
      var _ =
          producer
              .submit(line.submission())
              .thenAccept(
                  outcome ->
                      tally.addOutcome(line.number(), line.submission().position(), outcome));
    }
  }

  private void printTally(SubmitTally.Result result, @Nullable String error) {
    List<String> lines = new ArrayList<>();
    result
        .failures()
        .forEach(failure -> lines.add("line " + failure.line() + " failed: " + failure.error()));
    lines.add(result.formatCounts());
    printOutcome(
        result,
        lines,
        error == null && result.failedCount() > 0
            ? result.failedCount()
                + " events became dead letters, and the others were submitted; see 'dockslip dead-letter list'"
            : error);
  }

  private String describeInput() {
    return file.equals(STANDARD_INPUT) ? "standard input" : file.toString();
  }
}
