package dev.dockslip.server.containment;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.spi.HeapContentionError;
import dev.dockslip.engine.spi.Violation;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the heap for a response that the JDK's HTTP client collects for a handler. The client
 * does that on threads of its own, which the guard can neither charge to the run nor stop. If the
 * body does not fit, its transfer fails and the run is repeated.
 */
final class GuardedBodySubscriber<T> implements BodySubscriber<T> {
  /** Also the class of the subscribers for strings. The other ones may retain nothing. */
  private static final Class<?> COLLECTING_CLASS = BodySubscribers.ofByteArray().getClass();

  private final BodySubscriber<T> delegate;
  private final long declaredBytes;
  private final ResponseReservation reservation;
  private final Consumer<Violation> violationListener;
  private Flow.@Nullable Subscription subscription;
  private long receivedBytes;
  private long reservedBytes;
  private boolean isRefused;

  private GuardedBodySubscriber(
      BodySubscriber<T> delegate,
      long declaredBytes,
      ResponseReservation reservation,
      Consumer<Violation> violationListener) {
    this.delegate = delegate;
    this.declaredBytes = declaredBytes;
    this.reservation = reservation;
    this.violationListener = violationListener;
  }

  static <T> BodyHandler<T> wrapHandler(BodyHandler<T> handler) {
    requireNonNull(handler);
    GuardedThread guarded = GuardedThread.findCurrent();
    // A refusal in a service function, which has a virtual thread, would lose its call's outcome.
    if (guarded == null
        || guarded.thread.isVirtual()
        || guarded.getCallbackId() == GuardedThread.NO_CALLBACK) {
      return handler;
    }
    long callbackId = guarded.getCallbackId();
    ResponseReservation reservation = guarded.openResponseReservation();
    return info -> {
      BodySubscriber<T> subscriber = handler.apply(info);
      return COLLECTING_CLASS.isInstance(subscriber)
          ? new GuardedBodySubscriber<>(
              subscriber,
              Math.clamp(
                  info.headers().firstValueAsLong("Content-Length").orElse(0),
                  0,
                  HeapUsage.MAX_BYTES),
              reservation,
              violation -> guarded.reportViolation(callbackId, violation))
          : subscriber;
    };
  }

  @Override
  public CompletionStage<T> getBody() {
    return delegate.getBody();
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    delegate.onSubscribe(newSubscription);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    if (isRefused) {
      return;
    }
    receivedBytes += buffers.stream().mapToLong(ByteBuffer::remaining).sum();
    if (receivedBytes <= reservedBytes || tryReserveBody(Math.max(declaredBytes, receivedBytes))) {
      delegate.onNext(buffers);
      return;
    }
    isRefused = true;
    Error error = new HeapContentionError();
    violationListener.accept(new Violation(error, /* isConclusive= */ false));
    delegate.onError(new IOException(error));
    requireNonNull(subscription).cancel();
    reservation.endTransfer(reservedBytes);
  }

  @Override
  public void onError(Throwable failure) {
    if (!isRefused) {
      delegate.onError(failure);
      reservation.endTransfer(reservedBytes);
    }
  }

  @Override
  public void onComplete() {
    if (!isRefused) {
      delegate.onComplete();
      reservation.endTransfer(reservedBytes);
    }
  }

  private boolean tryReserveBody(long bodyBytes) {
    if (!reservation.tryReserveBytes(bodyBytes - reservedBytes, bodyBytes)) {
      return false;
    }
    reservedBytes = bodyBytes;
    return true;
  }
}
