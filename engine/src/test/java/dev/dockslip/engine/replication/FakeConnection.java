package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;

/** One end of a connection with a latency of one millisecond. */
final class FakeConnection implements Connection {
  private static final int MAX_QUEUED_BYTES = 2 << 20;
  private static final long PARTIAL_FRAME_INTERVAL_NANOS = 100 * FakeClock.MILLISECOND;

  private final FakeClock clock;
  private final ConnectionListener listener;
  private FakeConnection remote;
  private long queuedBytes;
  private boolean isSilent;
  private long transmissionEndNanos;
  long latencyMillis = 1;
  long nanosPerByte;
  boolean isClosed;
  int sentFrameCount;

  private FakeConnection(FakeClock clock, ConnectionListener listener) {
    this.clock = clock;
    this.listener = listener;
    transmissionEndNanos = clock.getNanoTime();
  }

  /** Returns the dialer's end of a new connection. */
  static FakeConnection connect(
      FakeClock clock, ConnectionListener dialer, ConnectionListener acceptor) {
    FakeConnection local = new FakeConnection(clock, dialer);
    local.remote = new FakeConnection(clock, acceptor);
    local.remote.remote = local;
    return local;
  }

  boolean hasEndpoint(ConnectionListener endpoint) {
    return listener.equals(endpoint) || remote.listener.equals(endpoint);
  }

  void setRoundTrip(long roundTripMillis) {
    latencyMillis = roundTripMillis / 2;
    remote.latencyMillis = latencyMillis;
  }

  /** Loses all further frames and the close notification, in both directions. */
  void silence() {
    isSilent = true;
    remote.isSilent = true;
  }

  @Override
  public void send(byte[] frame) {
    assertThat(frame.length).isLessThanOrEqualTo(MAX_FRAME_BYTES);
    if (isClosed) {
      return;
    }
    sentFrameCount++;
    queuedBytes += frame.length;
    long transmissionNanos =
        Math.max(0, transmissionEndNanos - clock.getNanoTime()) + frame.length * nanosPerByte;
    transmissionEndNanos = clock.getNanoTime() + transmissionNanos;
    long startNanos = transmissionNanos - frame.length * nanosPerByte;
    for (long nanos = startNanos + PARTIAL_FRAME_INTERVAL_NANOS;
        nanos < transmissionNanos;
        nanos += PARTIAL_FRAME_INTERVAL_NANOS) {
      clock.schedule(
          nanos + latencyMillis * FakeClock.MILLISECOND,
          () -> {
            if (!isSilent && !remote.isClosed) {
              remote.listener.onPartialFrame(remote);
            }
          });
    }
    clock.schedule(
        transmissionNanos + latencyMillis * FakeClock.MILLISECOND,
        () -> {
          if (!isSilent && !remote.isClosed) {
            queuedBytes -= frame.length;
            remote.listener.onFrame(remote, frame);
          }
        });
  }

  @Override
  public boolean isWritable() {
    return !isClosed && queuedBytes < MAX_QUEUED_BYTES;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      clock.schedule(0, () -> listener.onClose(this));
      if (!isSilent) {
        clock.schedule(FakeClock.MILLISECOND, remote::close);
      }
    }
  }
}
