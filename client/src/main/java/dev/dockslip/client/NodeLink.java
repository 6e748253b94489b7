package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection to one address. It reconnects with backoff, asks for metadata as a handshake,
 * matches responses to requests, and pings a silent node while the link is in use. Every node holds
 * a client of all others, so an unused link must cost nothing.
 *
 * <p>Silence is counted in ticks instead of elapsed time, so that a pause of the client's own
 * process does not make every node look silent.
 */
final class NodeLink implements ConnectionListener, ClientLoop.Activity {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeLink.class);
  private static final long PING_TICKS = toTicks(Duration.ofMillis(250));
  private static final long UNRESPONSIVE_TICKS = toTicks(Duration.ofMillis(500));
  private static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RECONNECT_DELAY = Duration.ofMillis(500);

  /** The owner of a link. */
  interface Listener {
    /** Returns why the node that sent {@code metadata} must not be used, or null if it may be. */
    default @Nullable String findMismatch(NodeLink link, Response.Metadata metadata) {
      return null;
    }

    /** The link has become ready, or has answered {@link #requestMetadata}. */
    void onMetadata(NodeLink link, Response.Metadata metadata, boolean handshake);

    /** The node has refused the token. The link tries again later. */
    default void onAccessDenied(NodeLink link) {}

    default void onNotification(NodeLink link, Response notification) {}

    /** The link is no longer ready, and its requests will not be answered. */
    default void onDisconnect(NodeLink link) {}
  }

  /** {@code isCoalesced} is whether the {@link WriteCoalescer} counts it as unanswered. */
  private record PendingRequest(
      Request request, boolean isCoalesced, Consumer<Response> callback) {}

  private final ClientLoop loop;
  private final Network network;
  private final String address;
  private final long silenceTimeoutTicks;
  private final Listener listener;
  private final Backoff reconnectBackoff;
  private final Map<Long, PendingRequest> pendingRequests = new HashMap<>();
  private @Nullable Connection connection;
  private @Nullable WriteCoalescer writes;
  private @Nullable ScheduledWriter scheduledWriter;
  private boolean ready;
  private boolean hasFailed;

  /** Set by each handshake. Before the first one, the caller's exception names the failure. */
  private boolean warnsOfTlsFailure;

  private boolean metadataRequested;
  private long lastRequestId;
  private long silentTicks;
  private long remainingUseTicks;
  private long reconnectTimeNanos;
  private String problem = "has not answered yet";

  NodeLink(
      ClientLoop loop,
      Network network,
      String address,
      ClientSettings settings,
      Listener listener) {
    this.loop = loop;
    this.network = network;
    this.address = address;
    this.listener = listener;
    silenceTimeoutTicks = toTicks(settings.silenceTimeout());
    reconnectBackoff = new Backoff(loop.getRandom(), MIN_RECONNECT_DELAY, MAX_RECONNECT_DELAY);
  }

  void start() {
    loop.addActivity(this);
    connectNow();
  }

  /** Closes the link for good, without telling the listener. */
  void stop() {
    loop.removeActivity(this);
    dropConnection();
  }

  /** Connects without waiting for the backoff, unless there is a connection. */
  void connectNow() {
    if (connection == null) {
      silentTicks = 0;
      connection = network.connect(address, this);
      writes = new WriteCoalescer(loop, connection);
      scheduledWriter =
          new ScheduledWriter(loop, writes::sendNow, poll -> send(poll, this::handleSchedule));
      requestMetadata();
    }
  }

  String getAddress() {
    return address;
  }

  /** Keeps the link monitored for a short time, even without an unanswered request. */
  void markInUse() {
    remainingUseTicks = PING_TICKS;
  }

  /** Returns whether the handshake has succeeded on the current connection. */
  boolean isReady() {
    return ready;
  }

  /** Returns whether a connection has failed, and no handshake has succeeded since. */
  boolean hasFailed() {
    return hasFailed && !ready;
  }

  boolean isResponsive() {
    return ready && silentTicks < UNRESPONSIVE_TICKS;
  }

  /** Describes the link's health, for error messages. */
  String describeState() {
    return address
        + " "
        + (isResponsive() ? "is connected" : ready ? "is not answering pings" : problem);
  }

  void send(Request request, Consumer<Response> callback) {
    send(request, /* mayWait= */ false, callback);
  }

  /** If {@code mayWait}, sends {@code request} with the next write of the node's schedule. */
  void send(Request request, boolean mayWait, Consumer<Response> callback) {
    boolean isScheduled = mayWait && getScheduledWriter().pollSchedule();
    boolean isCoalesced = !isScheduled && request instanceof Request.Produce;
    pendingRequests.put(++lastRequestId, new PendingRequest(request, isCoalesced, callback));
    byte[] frame = FrameCodec.encode(new Frame(lastRequestId, request));
    if (isScheduled) {
      getScheduledWriter().sendFrame(frame);
      return;
    }
    getScheduledWriter().flushFrames();
    if (isCoalesced) {
      getWrites().sendBatch(frame);
    } else {
      getWrites().sendNow(frame);
    }
  }

  /** Takes in a format that the node of the current connection supports. */
  void recordFormatVersion(int formatVersion) {
    if (formatVersion >= Request.GetWriteSchedule.MIN_FORMAT_VERSION) {
      getScheduledWriter().enableSchedule();
    }
  }

  /** Forgets the unanswered requests to {@code partition}, so that late answers are ignored. */
  void abandonRequests(int partition) {
    for (var requests = pendingRequests.values().iterator(); requests.hasNext(); ) {
      PendingRequest pending = requests.next();
      if (pending.request() instanceof Request.ToPartition request
          && request.partition() == partition) {
        requests.remove();
        endRequest(pending);
      }
    }
  }

  /** Asks for metadata, unless there is no connection or such a request is unanswered. */
  void requestMetadata() {
    if (connection != null && !metadataRequested) {
      metadataRequested = true;
      send(new Request.GetMetadata(), this::handleMetadata);
    }
  }

  @Override
  public void onTick(long nowNanos) {
    if (connection == null) {
      if (nowNanos - reconnectTimeNanos >= 0) {
        connectNow();
      }
    } else if (--remainingUseTicks < 0 && pendingRequests.isEmpty()) {
      silentTicks = 0;
    } else if (++silentTicks > silenceTimeoutTicks) {
      disconnect("did not answer within silenceTimeout");
    } else if (ready && silentTicks == PING_TICKS) {
      sendPing();
    }
  }

  @Override
  public boolean isTransport() {
    return true;
  }

  @Override
  public void onClientClose(DockslipException cause) {
    stop();
  }

  @Override
  public void onFrame(Connection source, byte[] bytes) {
    if (!source.equals(connection)) {
      return;
    }
    silentTicks = 0;
    Frame frame;
    try {
      frame = FrameCodec.decode(bytes);
    } catch (MalformedDataException exception) {
      disconnect("sent a malformed frame: " + exception.getMessage());
      return;
    }
    if (!(frame.message() instanceof Response response)) {
      disconnect("sent a request instead of a response");
    } else if (frame.requestId() != Frame.NOTIFICATION_ID) {
      PendingRequest pending = pendingRequests.remove(frame.requestId());
      if (pending != null) {
        endRequest(pending);
        pending.callback().accept(response);
      }
    } else if (response instanceof Response.Failure failure) {
      if (failure.code() == ErrorCode.UNAUTHENTICATED) {
        disconnect("denied access: " + failure.message());
        listener.onAccessDenied(this);
      } else if (failure.code() == ErrorCode.NOT_LEADER) {
        disconnect("serves no clients yet: " + failure.message());
      } else {
        disconnect("refused a frame: " + failure.message());
      }
    } else if (response instanceof Response.InputsCompleted completed
        && completed.producer().equals(Response.InputsCompleted.SINGLE_EVENT_PRODUCER)) {
      handleAcceptance(completed);
    } else if (ready && response instanceof Response.Metadata metadata) {
      adoptMetadata(metadata);
    } else if (ready) {
      listener.onNotification(this, response);
    }
  }

  @Override
  public void onPartialFrame(Connection source) {
    if (source.equals(connection)) {
      silentTicks = 0;
    }
  }

  @Override
  public void onClose(Connection source) {
    if (source.equals(connection)) {
      String tlsFailure = source.getTlsFailure();
      if (tlsFailure != null && warnsOfTlsFailure) {
        warnsOfTlsFailure = false;
        LOGGER.warn("Cannot reconnect to {}, which failed in TLS: {}", address, tlsFailure);
      }
      disconnect(
          tlsFailure == null ? "refused or closed the connection" : "failed in TLS: " + tlsFailure);
    }
  }

  /** Passes {@code notification} to the callback of its single event, ahead of the answer. */
  private void handleAcceptance(Response.InputsCompleted notification) {
    for (InputResult result : notification.results()) {
      PendingRequest pending = pendingRequests.get(result.position());
      if (pending != null && pending.request() instanceof Request.SubmitEvent) {
        pending.callback().accept(notification);
      }
    }
  }

  private WriteCoalescer getWrites() {
    return requireNonNull(writes, "link has no connection");
  }

  private ScheduledWriter getScheduledWriter() {
    return requireNonNull(scheduledWriter, "link has no connection");
  }

  private void endRequest(PendingRequest pending) {
    if (pending.isCoalesced()) {
      getWrites().onBatchEnded();
    }
  }

  private void handleSchedule(Response response) {
    if (response instanceof Response.WriteSchedule schedule) {
      getScheduledWriter().setSchedule(schedule);
    }
  }

  /** The first one precedes every input, whose submit time the node could not convert otherwise. */
  private void sendPing() {
    send(new Request.Ping(loop.getNanoTime()), response -> {});
  }

  private void handleMetadata(Response response) {
    metadataRequested = false;
    if (!(response instanceof Response.Metadata metadata)) {
      disconnect("answered GetMetadata with " + response);
      return;
    }
    adoptMetadata(metadata);
  }

  private void adoptMetadata(Response.Metadata metadata) {
    String mismatch = listener.findMismatch(this, metadata);
    if (mismatch != null) {
      if (!mismatch.equals(problem)) {
        LOGGER.error("Refusing the node at {}, which {}", address, mismatch);
      }
      disconnect(mismatch);
      return;
    }
    boolean handshake = !ready;
    ready = true;
    warnsOfTlsFailure = true;
    reconnectBackoff.reset();
    recordFormatVersion(metadata.placement().formatVersion());
    if (handshake) {
      sendPing();
    }
    listener.onMetadata(this, metadata, handshake);
  }

  private void disconnect(String reason) {
    boolean wasReady = ready;
    problem = reason;
    hasFailed = true;
    dropConnection();
    reconnectTimeNanos = loop.getNanoTime() + reconnectBackoff.nextDelayNanos();
    if (wasReady) {
      LOGGER.debug("Reconnecting to {}, which {}", address, reason);
      listener.onDisconnect(this);
    }
  }

  private void dropConnection() {
    if (connection != null) {
      getScheduledWriter().flushFrames();
      getWrites().flushFrames();
      connection.close();
    }
    connection = null;
    writes = null;
    scheduledWriter = null;
    ready = false;
    metadataRequested = false;
    pendingRequests.clear();
  }

  private static long toTicks(Duration duration) {
    return duration.dividedBy(ClientLoop.TICK_INTERVAL);
  }
}
