package dev.dockslip.server.scheduling;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.TraceContext;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A run whose body and progress a test controls. */
final class FakeRun implements HandlerRun {
  interface Body {
    void run() throws InterruptedException;
  }

  final CompletableFuture<Void> completion = new CompletableFuture<>();
  final boolean isSuspect;
  long timerDelayMillis = Long.MAX_VALUE;
  volatile Violation violation;
  volatile boolean isAbandoned;
  volatile boolean isStarted;
  volatile boolean wasInterrupted;
  volatile boolean wasDetached;
  volatile boolean wasDetachedBeforeStart;

  private final String keyType;
  private final String key;
  private final Body body;

  FakeRun(String keyType, String key, Body body) {
    this(keyType, key, body, /* isSuspect= */ false);
  }

  FakeRun(String keyType, String key, Body body, boolean isSuspect) {
    this.isSuspect = isSuspect;
    this.keyType = keyType;
    this.key = key;
    this.body = body;
  }

  @Override
  public String getKeyType() {
    return keyType;
  }

  @Override
  public String getKey() {
    return key;
  }

  @Override
  public long getInvocationId() {
    return 1;
  }

  @Override
  public @Nullable TraceContext getTraceContext() {
    return null;
  }

  @Override
  public long getTimerDelayMillis() {
    return timerDelayMillis;
  }

  @Override
  public boolean followsCall() {
    return false;
  }

  @Override
  public void execute() {
    isStarted = true;
    try {
      body.run();
    } catch (InterruptedException _) {
      wasInterrupted = true;
    }
  }

  @Override
  public boolean isAbandoned() {
    return isAbandoned;
  }

  @Override
  public void reportViolation(Violation newViolation) {
    violation = newViolation;
  }

  @Override
  public boolean isSuspect() {
    return isSuspect;
  }
}
