package dev.dockslip.server.scheduling;

import dev.dockslip.engine.spi.HandlerRun;
import java.util.concurrent.CompletableFuture;

/** A run whose body and progress a test controls. */
final class FakeRun implements HandlerRun {
  interface Body {
    void run() throws InterruptedException;
  }

  final CompletableFuture<Void> completion = new CompletableFuture<>();
  volatile boolean isAbandoned;
  volatile boolean isStarted;
  volatile boolean wasInterrupted;
  volatile boolean wasDetached;
  volatile boolean wasDetachedBeforeStart;

  private final String keyType;
  private final String key;
  private final Body body;

  FakeRun(String keyType, String key, Body body) {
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
}
