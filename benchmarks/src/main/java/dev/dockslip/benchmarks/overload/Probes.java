package dev.dockslip.benchmarks.overload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.dockslip.benchmarks.overload.OverloadApplication.Action;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.Submission;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Samples timers and calls on keys of their own, through a client with no other load. Each probe
 * makes a call and sets two timers, of which an overloaded client cancels one with a ping.
 */
final class Probes implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 100;
  private static final long TIMER_DELAY_MILLIS = 5000;
  private static final long PING_LEAD_MILLIS = 2000;

  private final Violations violations;
  private final HttpServer service;
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Long> latenessMillisByKey = new ConcurrentHashMap<>();

  /** The keys whose timer was set before its due time, and has no ping. */
  private final Set<String> idleKeys = ConcurrentHashMap.newKeySet();

  private final Set<String> timelyPingKeys = ConcurrentHashMap.newKeySet();
  private final Set<String> callIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong probeCount = new AtomicLong();
  private final AtomicLong maxCallWaitMillis = new AtomicLong();
  private final AtomicLong maxLatencyMillis = new AtomicLong();
  private final AtomicLong recentLatencyMillis = new AtomicLong();

  Probes(Violations violations) throws IOException {
    this.violations = violations;
    service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext("/", this::handleCall);
    service.start();
  }

  URI getServiceUri() {
    return URI.create("http://127.0.0.1:" + service.getAddress().getPort() + "/");
  }

  void start(Producer producer, List<Channel> channels) {
    Runnable probe =
        () -> {
          long index = probeCount.getAndIncrement();
          long dueMillis = System.currentTimeMillis() + TIMER_DELAY_MILLIS;
          Channel channel = channels.get((int) (index % channels.size()));
          threads.execute(
              () -> runEvent(producer, Action.CALL.createSubmission("call-" + index, 0)));
          threads.execute(() -> probeIdleKey(producer, "idle-" + index, dueMillis));
          threads.execute(() -> probePing(producer, channel, "ping-" + index, dueMillis));
        };
    var _ = scheduler.scheduleAtFixedRate(probe, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Starts no further probe, and waits until the events of the others are submitted. */
  void stop() {
    scheduler.close();
    threads.close();
  }

  void recordFiring(Emitted<Long> firing) {
    if (latenessMillisByKey.put(firing.key(), firing.value()) != null || firing.value() < 0) {
      violations.add("the timer of key " + firing.key() + " fired twice, or early");
    }
  }

  /** Returns whether each timer without a ping has fired, and each call was made under one id. */
  boolean isComplete() {
    return latenessMillisByKey.keySet().containsAll(idleKeys) && callIds.size() == probeCount.get();
  }

  int countTimelyPings() {
    return timelyPingKeys.size();
  }

  long countFailedPings() {
    return timelyPingKeys.stream().filter(latenessMillisByKey::containsKey).count();
  }

  long getMaxIdleLatenessMillis() {
    return idleKeys.stream()
        .mapToLong(key -> latenessMillisByKey.getOrDefault(key, 0L))
        .max()
        .orElse(0);
  }

  long getMaxCallWaitMillis() {
    return maxCallWaitMillis.get();
  }

  long getMaxLatencyMillis() {
    return maxLatencyMillis.get();
  }

  /** Returns the longest latency since the previous call. */
  long takeRecentLatencyMillis() {
    return recentLatencyMillis.getAndSet(0);
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
    threads.shutdownNow();
    service.stop(0);
  }

  private void probeIdleKey(Producer producer, String key, long dueMillis) {
    if (runEvent(producer, Action.SET_TIMER.createSubmission(key, dueMillis)) < dueMillis) {
      idleKeys.add(key);
    }
  }

  private void probePing(Producer producer, Channel channel, String key, long dueMillis) {
    long pingMillis = dueMillis - PING_LEAD_MILLIS;
    long setMillis = runEvent(producer, Action.SET_TIMER.createSubmission(key, dueMillis));
    if (setMillis > pingMillis) {
      return;
    }
    try {
      Thread.sleep(Duration.ofMillis(pingMillis - setMillis));
    } catch (InterruptedException _) {
      return;
    }
    // An answer to HTTP comes after the ping has run. A producer's full buffer can delay it
    // instead.
    if (channel.submitPing(Action.CANCEL_TIMER.createSubmission(key, 0))
        && (channel instanceof Channel.Http || System.currentTimeMillis() < dueMillis)) {
      timelyPingKeys.add(key);
    }
  }

  /** Returns the time at which {@code submission} was acknowledged. */
  private long runEvent(Producer producer, Submission submission) {
    long startMillis = System.currentTimeMillis();
    Outcome outcome = producer.submit(submission).join();
    if (outcome.status() != Outcome.Status.PROCESSED) {
      violations.add("the event of key " + submission.key() + " had the outcome " + outcome);
    }
    long endMillis = System.currentTimeMillis();
    maxLatencyMillis.accumulateAndGet(endMillis - startMillis, Math::max);
    recentLatencyMillis.accumulateAndGet(endMillis - startMillis, Math::max);
    return endMillis;
  }

  private void handleCall(HttpExchange exchange) throws IOException {
    try (exchange) {
      long callMillis = Long.parseLong(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      if (callIds.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"))) {
        maxCallWaitMillis.accumulateAndGet(System.currentTimeMillis() - callMillis, Math::max);
      }
      exchange.sendResponseHeaders(200, -1);
    }
  }
}
