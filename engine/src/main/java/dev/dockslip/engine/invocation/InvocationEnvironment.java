package dev.dockslip.engine.invocation;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.Response;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * What the invocations of a partition share.
 *
 * @param firstInvocationTime separates the ids of clusters that were founded with one cluster id
 * @param usesFormat2Requests whether a node of data format 2 may have to replay a new request
 */
public record InvocationEnvironment(
    UUID clusterId,
    long firstInvocationTime,
    Application application,
    PreviewSink previewSink,
    BooleanSupplier usesFormat2Requests) {
  /** Creates an environment whose requests have the current form. */
  public InvocationEnvironment(
      UUID clusterId, long firstInvocationTime, Application application, PreviewSink previewSink) {
    this(clusterId, firstInvocationTime, application, previewSink, () -> false);
  }

  /** Creates the environment of a partition that has had no invocation. */
  public InvocationEnvironment(UUID clusterId, Application application, PreviewSink previewSink) {
    this(clusterId, 0, application, previewSink);
  }

  public InvocationEnvironment withFirstInvocationTime(long time) {
    return new InvocationEnvironment(
        clusterId, time, application, previewSink, usesFormat2Requests);
  }

  /** Takes previews on handler threads, and never blocks. */
  public interface PreviewSink {
    boolean isWatched(String output);

    void publishPreview(Response.Preview preview);
  }
}
