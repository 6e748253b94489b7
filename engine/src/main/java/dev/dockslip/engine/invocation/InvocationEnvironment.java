package dev.dockslip.engine.invocation;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.Response;
import java.util.UUID;

/**
 * What the invocations of a partition share.
 *
 * @param firstInvocationTime separates the ids of clusters that were founded with one cluster id
 */
public record InvocationEnvironment(
    UUID clusterId, long firstInvocationTime, Application application, PreviewSink previewSink) {

  /** Creates the environment of a partition that has had no invocation. */
  public InvocationEnvironment(UUID clusterId, Application application, PreviewSink previewSink) {
    this(clusterId, 0, application, previewSink);
  }

  public InvocationEnvironment withFirstInvocationTime(long time) {
    return new InvocationEnvironment(clusterId, time, application, previewSink);
  }

  /** Takes previews on handler threads, and never blocks. */
  public interface PreviewSink {
    boolean isWatched(String output);

    void publishPreview(Response.Preview preview);
  }
}
