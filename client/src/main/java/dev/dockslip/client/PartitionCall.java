package dev.dockslip.client;

import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request to a partition's leader, repeated across failover and overload. A request about a key
 * follows that key through splits. At most one of its two callbacks runs, once, and never inside
 * {@link #start}.
 */
final class PartitionCall<R extends Response> implements Route.Observer, ClientLoop.Activity {
  /** A timeout for requests that are retried for as long as their owner exists. */
  static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

  /** Ends the message of a command's refusal if {@link #hasUnansweredAttempt}. */
  static final String UNANSWERED_ATTEMPT_SUFFIX =
      " (an earlier attempt was not answered, and may have taken effect)";

  private final ClientLoop loop;
  private final Router router;
  private final Class<R> responseType;
  private final Consumer<R> onSuccess;
  private final Consumer<DockslipException> onFailure;
  private final Backoff backoff;
  private final int splitCount;
  private Route route;
  private Request.ToPartition request;
  private Duration timeout = NO_TIMEOUT;
  private long startTimeNanos;
  private boolean inFlight;
  private boolean finished;
  private boolean retriesOverload = true;
  private boolean mayWait;
  private Runnable onAcceptance = () -> {};
  private int unansweredAttemptCount;
  private @Nullable String overloadMessage;

  PartitionCall(
      Router router,
      Request.ToPartition request,
      Class<R> responseType,
      Consumer<R> onSuccess,
      Consumer<DockslipException> onFailure) {
    this.request = request;
    this.responseType = responseType;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
    loop = router.getLoop();
    this.router = router;
    route = router.getRoute(request.partition());
    splitCount = route.getSplitCount();
    backoff = Backoff.createForOverload(loop.getRandom());
  }

  void start(Duration newTimeout) {
    timeout = newTimeout;
    startTimeNanos = loop.getNanoTime();
    loop.addActivity(this);
    route.addObserver(this);
    sendAttempt();
  }

  /** Makes a refusal for overload end the call. */
  void disableOverloadRetries() {
    retriesOverload = false;
  }

  /** Sets whether attempts wait for the next write of the node's schedule. */
  void setMayWait(boolean newMayWait) {
    mayWait = newMayWait;
  }

  /** Has {@code listener} run when an attempt of a single event is accepted before its answer. */
  void setAcceptanceListener(Runnable listener) {
    onAcceptance = listener;
  }

  /** Returns whether an attempt may have taken effect without the client learning of it. */
  boolean hasUnansweredAttempt() {
    return unansweredAttemptCount > 0 && !(request instanceof Request.Fetch);
  }

  /** Stops retrying. No callback runs afterwards. */
  void cancel() {
    finished = true;
    loop.removeActivity(this);
    route.removeObserver(this);
  }

  @Override
  public void onRouteReset() {
    inFlight = false;
    overloadMessage = null;
    sendAttempt();
  }

  @Override
  public void onTick(long nowNanos) {
    if (nowNanos - startTimeNanos >= timeout.toNanos()) {
      fail(
          new DockslipException(
              DockslipException.Reason.TIMEOUT,
              "%s on partition %d did not succeed within %d ms: %s"
                  .formatted(
                      request.getClass().getSimpleName(),
                      request.partition(),
                      timeout.toMillis(),
                      overloadMessage != null ? overloadMessage : route.describeState())));
    }
  }

  @Override
  public void onClientClose(DockslipException cause) {
    fail(cause);
  }

  private void followSplits() {
    if (request instanceof Request.ToKey keyRequest) {
      int partition = router.getPlacement().findPartition(keyRequest.key()).id();
      if (partition != route.getPartition()) {
        route.removeObserver(this);
        request = keyRequest.withPartition(partition);
        route = router.getRoute(partition);
        route.addObserver(this);
      }
    } else if (route.getSplitCount() != splitCount) {
      request = Requests.withoutWait(request);
    }
  }

  private void sendAttempt() {
    if (!finished && !inFlight) {
      followSplits();
    }
    if (!finished && !inFlight && route.isConnected()) {
      inFlight = true;
      unansweredAttemptCount++;
      route.send(request, mayWait, this::handleResponse);
    }
  }

  private void handleResponse(Response response) {
    if (response instanceof Response.InputsCompleted) {
      if (!finished) {
        onAcceptance.run();
      }
      return;
    }
    inFlight = false;
    unansweredAttemptCount--;
    if (finished) {
      return;
    }
    if (responseType.isInstance(response)) {
      cancel();
      onSuccess.accept(responseType.cast(response));
    } else if (response instanceof Response.Failure failure
        && failure.code() == ErrorCode.OVERLOADED
        && retriesOverload) {
      overloadMessage = failure.message();
      loop.schedule(backoff.nextDelayNanos(failure), this::sendAttempt);
    } else if (!(response instanceof Response.Failure failure
        && failure.code() == ErrorCode.NOT_LEADER)) {
      fail(describeRefusal(response));
    }
  }

  private DockslipException describeRefusal(Response response) {
    DockslipException refusal = DockslipException.fromResponse(request, response);
    boolean command =
        request instanceof Request.ControlKey || request instanceof Request.ResolveCall;
    return hasUnansweredAttempt()
        ? new DockslipException(
            refusal.getReason(),
            refusal.getMessage() + (command ? UNANSWERED_ATTEMPT_SUFFIX : ""),
            /* hasUnansweredAttempt= */ true)
        : refusal;
  }

  private void fail(DockslipException cause) {
    cancel();
    onFailure.accept(cause);
  }
}
