package dev.dockslip.engine.invocation;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.message.Response;
import java.util.UUID;

/** What the invocations of a node share. */
public record InvocationEnvironment(
    UUID clusterId, Application application, PreviewSink previewSink) {
  /** Takes previews on handler threads, and never blocks. */
  public interface PreviewSink {
    boolean isWatched(String output);

    void publishPreview(Response.Preview preview);
  }
}
