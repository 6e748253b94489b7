package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The application version that made a call, and the durations of its {@link ServicePolicy}. They
 * are stored because a later leader may lack that version.
 *
 * @param isReleased whether a redrive has repeated the call after that version had failed, so that
 *     the current one sends it and gets its result first. {@link StoredCall} stores this.
 */
public record CallOrigin(
    String version, Duration timeout, Duration maxProcessingTime, boolean isReleased) {
  /** That of a row that a release without this record has written. */
  public static final CallOrigin UNKNOWN = new CallOrigin("", Duration.ZERO, Duration.ZERO);

  public CallOrigin(String version, Duration timeout, Duration maxProcessingTime) {
    this(version, timeout, maxProcessingTime, /* isReleased= */ false);
  }

  /** Returns the origin of a call that {@code application} makes under {@code policy}. */
  public static CallOrigin of(Application application, ServicePolicy policy) {
    return new CallOrigin(application.version(), policy.timeout(), policy.maxProcessingTime());
  }

  public static CallOrigin readFrom(ByteReader reader) {
    return new CallOrigin(
        reader.readString(),
        Duration.ofMillis(reader.readVarint()),
        Duration.ofMillis(reader.readVarint()));
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer
        .writeString(version)
        .writeVarint(TimeUnit.MILLISECONDS.convert(timeout))
        .writeVarint(TimeUnit.MILLISECONDS.convert(maxProcessingTime));
  }

  public CallOrigin withVersion(String newVersion) {
    return new CallOrigin(newVersion, timeout, maxProcessingTime, isReleased);
  }

  CallOrigin withReleased(boolean newIsReleased) {
    return new CallOrigin(version, timeout, maxProcessingTime, newIsReleased);
  }
}
