package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.export.Export;
import dev.dockslip.server.export.ExportFile;
import dev.dockslip.server.export.ExportProgress;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Writes the state of all keys of a type. */
@Command(
    name = "export",
    description = {
      "Write the values, maps and timers of a type's keys as NDJSON.",
      "With --output, run it again to resume."
    })
final class ExportCommand extends KeyQueryCommand {
  /** Each slice has a thread, and two pages in memory. */
  private static final int MAX_SLICE_COUNT = 64;

  /** Each page waits for a commit. More slices are faster, and delay live input more. */
  private static final int SLICES_PER_PARTITION = 2;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "The file, which appears once it is complete (default: standard output).")
  @Nullable Path file;

  /** Tells a failed write from the export's other failures. */
  private static final class StandardOutput extends FileOutputStream {
    private volatile boolean hasFailed;

    StandardOutput() {
      super(FileDescriptor.out);
    }

    @Override
    public void write(byte[] bytes) throws IOException {
      write(bytes, 0, bytes.length);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        super.write(bytes, offset, length);
      } catch (IOException failure) {
        hasFailed = true;
        throw failure;
      }
    }
  }

  @Override
  void execute(DockslipClient client) {
    client.checkKeyType(keyType);
    Placement placement = client.getPlacement();
    ExportProgress initial =
        ExportProgress.createInitial(
            "%s in timeline %x of cluster %s"
                .formatted(createQuery(), placement.timelineId(), placement.clusterId()),
            Math.min(MAX_SLICE_COUNT, SLICES_PER_PARTITION * placement.partitions().size()));
    StandardOutput standardOutput = new StandardOutput();
    try {
      if (file == null) {
        ExportProgress progress =
            new Export(client.getKeyReader(), createQuery(), initial, standardOutput)
                .run(this::printProgress);
        printProgress(progress);
      } else {
        exportToFile(client, initial, file);
      }
    } catch (IOException | InterruptedException exception) {
      if (standardOutput.hasFailed && DockslipCommand.isStandardOutputPipe()) {
        return;
      }
      throw new IllegalStateException(
          "the export is incomplete: "
              + (exception instanceof FileSystemException ? exception : exception.getMessage())
              + (file == null ? "" : "; the same command resumes it"),
          exception);
    }
  }

  private void exportToFile(DockslipClient client, ExportProgress initial, Path target)
      throws IOException, InterruptedException {
    try (ExportFile exportFile = new ExportFile(target)) {
      ExportProgress result =
          new Export(
                  client.getKeyReader(),
                  createQuery(),
                  exportFile.resumeExport(initial),
                  exportFile.getStream())
              .run(
                  progress -> {
                    exportFile.saveProgress(progress);
                    printProgress(progress);
                  });
      exportFile.finishExport();
      output.printResult(
          Map.of("key_count", result.keyCount(), "byte_count", result.byteCount()),
          List.of(describeProgress(result) + " to " + target));
    }
  }

  private void printProgress(ExportProgress progress) {
    output.printProgress(describeProgress(progress));
  }

  private static String describeProgress(ExportProgress progress) {
    return "Exported " + progress.keyCount() + " keys in " + progress.byteCount() + " bytes";
  }
}
