package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Deployment;
import java.util.List;

/** The encoding of a {@link Deployment}, and of the messages that change and follow it. */
final class DeploymentFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              112,
              Request.SetDeployment.class,
              (request, writer) -> writeDeployment(request.deployment(), writer),
              reader -> new Request.SetDeployment(readDeployment(reader))),
          new MessageFormat<>(
              113,
              Request.UploadBundle.class,
              (request, writer) -> writeChunk(request.chunk(), writer),
              reader -> new Request.UploadBundle(readChunk(reader))),
          new MessageFormat<>(
              114,
              Request.CheckVersion.class,
              (request, writer) ->
                  writer.writeString(request.version()).writeVarint(request.keyCount()),
              reader -> new Request.CheckVersion(reader.readString(), reader.readVarintAsInt())),
          new MessageFormat<>(
              115,
              Response.VersionCheck.class,
              (check, writer) -> {
                writer
                    .writeVarint(check.matchedCount())
                    .writeVarint(check.failureCount())
                    .writeVarint(check.differenceCount());
                writeStrings(check.examples(), writer);
              },
              reader ->
                  new Response.VersionCheck(
                      reader.readVarintAsInt(),
                      reader.readVarintAsInt(),
                      reader.readVarintAsInt(),
                      readStrings(reader))),
          new MessageFormat<>(
              116,
              Request.GetApplicationStatus.class,
              (request, writer) -> {},
              reader -> new Request.GetApplicationStatus()),
          new MessageFormat<>(
              117,
              Response.ApplicationStatus.class,
              (status, writer) -> {
                writeDeployment(status.deployment(), writer);
                writer.writeString(status.runningVersion()).writeBoolean(status.isSettled());
                writeStrings(status.loadedVersions(), writer);
                writeStrings(status.failedVersions(), writer);
              },
              reader ->
                  new Response.ApplicationStatus(
                      readDeployment(reader),
                      reader.readString(),
                      reader.readBoolean(),
                      readStrings(reader),
                      readStrings(reader))),
          new MessageFormat<>(
              118,
              BundleMessage.Query.class,
              (query, writer) -> writer.writeString(query.version()).writeVarint(query.offset()),
              reader -> new BundleMessage.Query(reader.readString(), reader.readVarint())),
          new MessageFormat<>(
              119,
              BundleMessage.Chunk.class,
              DeploymentFormats::writeChunk,
              DeploymentFormats::readChunk));

  private DeploymentFormats() {}

  static void writeDeployment(Deployment deployment, ByteWriter writer) {
    writer
        .writeVarint(deployment.sequence())
        .writeString(deployment.activeVersion())
        .writeString(deployment.candidateVersion());
    writeStrings(deployment.previousVersions(), writer);
    writeStrings(deployment.withdrawnVersions(), writer);
  }

  static Deployment readDeployment(ByteReader reader) {
    return new Deployment(
        reader.readVarint(),
        reader.readString(),
        reader.readString(),
        readStrings(reader),
        readStrings(reader));
  }

  private static void writeChunk(BundleMessage.Chunk chunk, ByteWriter writer) {
    writer
        .writeString(chunk.version())
        .writeVarint(chunk.offset())
        .writeVarint(chunk.totalBytes())
        .writeBytes(chunk.bytes());
  }

  private static BundleMessage.Chunk readChunk(ByteReader reader) {
    return new BundleMessage.Chunk(
        reader.readString(), reader.readVarint(), reader.readVarint(), reader.readBytes());
  }

  private static void writeStrings(List<String> strings, ByteWriter writer) {
    writer.writeList(strings, (text, target) -> target.writeString(text));
  }

  private static List<String> readStrings(ByteReader reader) {
    return reader.readList(ByteReader::readString);
  }
}
