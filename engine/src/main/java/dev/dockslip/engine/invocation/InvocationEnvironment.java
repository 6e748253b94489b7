package dev.dockslip.engine.invocation;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.UUID;

/**
 * What the invocations of a partition share.
 *
 * @param firstInvocationTime separates the ids of clusters that were founded with one cluster id
 * @param withdrawnVersions the versions that were rolled back, and so are later than the current
 *     one
 * @param usesFormat4Parameters whether a node of data format 4 may have to replay the requests
 */
public record InvocationEnvironment(
    UUID clusterId,
    long firstInvocationTime,
    Application application,
    PreviewSink previewSink,
    List<String> withdrawnVersions,
    boolean usesFormat4Parameters) {

  /** Creates an environment without withdrawn versions. */
  public InvocationEnvironment(
      UUID clusterId, long firstInvocationTime, Application application, PreviewSink previewSink) {
    this(
        clusterId,
        firstInvocationTime,
        application,
        previewSink,
        List.of(),
        /* usesFormat4Parameters= */ false);
  }

  /** Creates the environment of a partition that has had no invocation. */
  public InvocationEnvironment(UUID clusterId, Application application, PreviewSink previewSink) {
    this(clusterId, 0, application, previewSink);
  }

  public InvocationEnvironment withFirstInvocationTime(long time) {
    return new InvocationEnvironment(
        clusterId, time, application, previewSink, withdrawnVersions, usesFormat4Parameters);
  }

  InvocationEnvironment withWithdrawnVersions(List<String> versions) {
    return new InvocationEnvironment(
        clusterId, firstInvocationTime, application, previewSink, versions, usesFormat4Parameters);
  }

  public InvocationEnvironment withFormat4Parameters(boolean isUsed) {
    return new InvocationEnvironment(
        clusterId, firstInvocationTime, application, previewSink, withdrawnVersions, isUsed);
  }

  /** Takes previews on handler threads, and never blocks. */
  public interface PreviewSink {
    boolean isWatched(String output);

    void publishPreview(Response.Preview preview);
  }
}
