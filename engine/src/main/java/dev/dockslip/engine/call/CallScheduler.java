package dev.dockslip.engine.call;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.engine.invocation.UnboundedWaitWarnings;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.message.PermitMessage;
import dev.dockslip.protocol.message.ServiceSample;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The calls of all partitions that a node leads, by service. Runs on the event loop. */
public final class CallScheduler {
  private final Map<String, ServiceQueue> queues = new LinkedHashMap<>();

  /**
   * Also created on demand, because other nodes may run a version with other services or limits.
   */
  private final Map<String, PermitIssuer> issuers = new LinkedHashMap<>();

  private final PermitNetwork network;
  private final EventLoop eventLoop;
  private final Function<Application.ServiceBinding, ServiceQueue> queueFactory;
  private final BooleanSupplier isDeliveringBacklog;
  private final UnboundedWaitWarnings waitWarnings = new UnboundedWaitWarnings();
  private long maxTimeoutNanos;

  /** Creates a scheduler whose responses take up to a quarter of {@code maxBufferBytes}. */
  public CallScheduler(
      Application application,
      PermitNetwork network,
      EventLoop eventLoop,
      ServiceTransport transport,
      RandomGenerator random,
      BackgroundBudget backgroundBudget,
      long maxBufferBytes,
      BooleanSupplier isDeliveringBacklog) {
    this.isDeliveringBacklog = isDeliveringBacklog;
    ResponseBudget.Pool responsePool = new ResponseBudget.Pool(maxBufferBytes / 4);
    this.network = network;
    this.eventLoop = eventLoop;
    queueFactory =
        service ->
            new ServiceQueue(
                service, network, eventLoop, transport, random, backgroundBudget, responsePool);
    setApplication(application);
  }

  /** Applies the limits of {@code application}. Earlier services stay, for leaders that switch. */
  public void setApplication(Application application) {
    maxTimeoutNanos =
        new ServiceBindings(application)
            .listAll().stream()
                .mapToLong(service -> service.policy().timeout().toNanos())
                .reduce(maxTimeoutNanos, Math::max);
    for (Application.ServiceBinding service : application.services().values()) {
      queues.computeIfAbsent(service.name(), _ -> queueFactory.apply(service)).setService(service);
      if (Double.isFinite(service.policy().maxRatePerSecond())) {
        // The loans and the wait after an election then precede the first call.
        var _ = getIssuer(service.name(), service.policy().maxRatePerSecond());
      }
    }
  }

  /** Starts the attempts of {@code call}, whose service the application must have. */
  public void submitCall(PendingCall call) {
    requireNonNull(queues.get(call.request.service())).submitCall(call);
  }

  public void handlePermitMessage(int senderId, PermitMessage message) {
    long nowNanos = eventLoop.getNanoTime();
    switch (message) {
      case PermitMessage.Demand demand ->
          getIssuer(demand.service(), 0).handleDemand(senderId, demand, nowNanos);
      case PermitMessage.ExtendedDemand extended ->
          getIssuer(extended.service(), 0).handleExtendedDemand(senderId, extended, nowNanos);
      case PermitMessage.LoanRequest request -> {
        ServiceQueue queue = queues.get(request.service());
        getIssuer(request.service(), 0)
            .handleLoanRequest(
                senderId, request, queue != null && queue.hasExtendedPermits(nowNanos), nowNanos);
      }
      case PermitMessage.Loan loan ->
          getIssuer(loan.service(), 0).acceptLoan(senderId, loan, nowNanos);
      case PermitMessage.Grant grant -> {
        ServiceQueue queue = queues.get(grant.service());
        if (queue != null) {
          queue.acceptGrant(senderId, grant);
        }
      }
    }
  }

  private PermitIssuer getIssuer(String service, double initialRatePerSecond) {
    return issuers.computeIfAbsent(
        service,
        _ -> new PermitIssuer(service, initialRatePerSecond, network, eventLoop.getNanoTime()));
  }

  /** Thread-safe. */
  public UnboundedWaitWarnings getWaitWarnings() {
    return waitWarnings;
  }

  /** Returns whether any call has no result yet. */
  public boolean hasCalls() {
    return queues.values().stream().anyMatch(ServiceQueue::hasCalls);
  }

  /**
   * Returns whether a call's result has committed within the last seconds, or one is uncommitted
   * while a slow link delivers the entries that are queued on it.
   */
  public boolean hasResultProgress() {
    return queues.values().stream().anyMatch(ServiceQueue::hasRecentCommit)
        || (isDeliveringBacklog.getAsBoolean() && hasUncommittedResult());
  }

  public boolean hasUncommittedResult() {
    return queues.values().stream()
        .anyMatch(queue -> queue.hasUncommittedResult(CallOwner::isLeading));
  }

  /** Returns the longest timeout of a service in any application version, or 0 without one. */
  public long getMaxTimeoutNanos() {
    return maxTimeoutNanos;
  }

  /**
   * Returns whether a handover that has waited for {@code waitNanos} should continue to wait for a
   * result of {@code owner}. Partitions share their links, so any owner's commit shows progress.
   */
  public boolean hasCommittableResult(CallOwner owner, long waitNanos) {
    return (waitNanos < maxTimeoutNanos || hasResultProgress())
        && queues.values().stream().anyMatch(queue -> queue.hasUncommittedResult(owner::equals));
  }

  /** Returns the time until the last attempt of {@code owner} times out, or 0 if it has none. */
  public long getRemainingAttemptNanos(CallOwner owner) {
    return queues.values().stream()
        .mapToLong(queue -> queue.getRemainingAttemptNanos(owner))
        .reduce(0, Math::max);
  }

  /** Handles timeouts, ended backoffs and refilled rate limits. */
  public void tick() {
    issuers.values().forEach(issuer -> issuer.tick(eventLoop.getNanoTime()));
    queues.values().forEach(ServiceQueue::tick);
  }

  public List<ServiceSample> sampleServices() {
    return queues.values().stream().map(ServiceQueue::takeSample).toList();
  }
}
