package dev.dockslip.server.deployment;

import dev.dockslip.client.DeploymentAdmin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.Response.ApplicationStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Takes a cluster through the steps of a deployment. Each step commits atomically, and only after
 * the one that it has read, so an interrupted or concurrent command leaves a valid deployment.
 */
public final class Deployer {
  /**
   * The replay before an activation.
   *
   * @param keyCount 0 skips it
   * @param acceptsDifferences whether other effects are allowed. New failures never are
   */
  public record CheckOptions(int keyCount, boolean acceptsDifferences) {}

  /** {@code unreachableNodes} fetch the active version before they lead a partition again. */
  public record Result(Deployment deployment, List<Integer> unreachableNodes) {}

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The previous versions that stay loaded although they have no open calls. */
  private static final int ROLLBACK_DEPTH = 2;

  private static final int MAX_LISTED_CALL_COUNT = 100_000;

  private final DockslipClient client;
  private final DeploymentAdmin admin;
  private final Duration stepTimeout;
  private final Consumer<String> progressListener;

  public Deployer(DockslipClient client, Duration stepTimeout, Consumer<String> progressListener) {
    this.client = client;
    admin = client.getClusterAdmin().getDeploymentAdmin();
    this.stepTimeout = stepTimeout;
    this.progressListener = progressListener;
  }

  /** Distributes, checks and activates the jar or directory {@code source}. */
  public Result deployJar(Path source, CheckOptions options) throws IOException {
    Path bundle = Files.createTempFile("dockslip-bundle-", ".zip");
    try {
      String version;
      try {
        version = ApplicationBundle.writeBundle(source, bundle);
      } catch (IllegalArgumentException | IOException exception) {
        throw new IllegalArgumentException(
            "cannot deploy " + source + ": " + exception.getMessage(), exception);
      }
      return deployBundle(bundle, version, options);
    } finally {
      Files.delete(bundle);
    }
  }

  /** Activates the previous version, without a check. */
  public Result rollBack() {
    Deployment next = findLatest(readStatuses()).rollBack();
    List<Integer> nodeIds =
        readStatuses().entrySet().stream()
            .filter(entry -> entry.getValue().loadedVersions().contains(next.activeVersion()))
            .map(Map.Entry::getKey)
            .toList();
    if (nodeIds.size() <= listMemberIds().size() / 2) {
      throw new IllegalStateException(
          "the previous version %s is stored and loaded on nodes %s, but a rollback needs a majority of %s; deploy its jar instead"
              .formatted(next.activeVersion(), nodeIds, listMemberIds()));
    }
    return commitAndAwait(next);
  }

  /** Unloads a version that is not active. The active one then finishes its calls. */
  public Result retireVersion(String version) {
    Deployment current = findLatest(readStatuses());
    if (!current.listOtherVersions().contains(version)) {
      throw new IllegalArgumentException(
          "version '%s' cannot be retired; the inactive versions are %s"
              .formatted(version, current.listOtherVersions()));
    }
    return commitAndAwait(current.retireVersions(List.of(version)));
  }

  /** Returns the newest deployment that any of {@code statuses} has. */
  public static Deployment findLatest(Map<Integer, ApplicationStatus> statuses) {
    return statuses.values().stream()
        .map(ApplicationStatus::deployment)
        .max(Comparator.comparingLong(Deployment::sequence))
        .orElse(Deployment.NONE);
  }

  private Result deployBundle(Path bundle, String version, CheckOptions options)
      throws IOException {
    Map<Integer, ApplicationStatus> statuses = readStatuses();
    Deployment current = findLatest(statuses);
    if (version.equals(current.activeVersion())) {
      distributeBundle(bundle, version, current);
      return awaitSettled(current);
    }
    String runningVersion = findRunningVersion(current, statuses);
    Deployment staged = current.withCandidate(version);
    admin.setDeployment(staged).join();
    try {
      checkVersion(distributeBundle(bundle, version, staged), version, options);
    } catch (IOException | RuntimeException failure) {
      withdrawCandidate(staged);
      throw failure;
    }
    return commitAndAwait(staged.activateCandidate(runningVersion, listRetirableVersions(staged)));
  }

  private static String findRunningVersion(
      Deployment current, Map<Integer, ApplicationStatus> statuses) {
    if (!current.activeVersion().isEmpty()) {
      return current.activeVersion();
    }
    Set<String> versions =
        statuses.values().stream()
            .map(ApplicationStatus::runningVersion)
            .collect(Collectors.toSet());
    if (versions.size() > 1) {
      throw new IllegalStateException(
          "the nodes are configured with the versions " + versions + "; finish that rollout first");
    }
    return versions.iterator().next();
  }

  /** Returns the nodes that answer, once all of them have loaded {@code version}. */
  private List<Integer> distributeBundle(Path bundle, String version, Deployment deployment)
      throws IOException {
    Map<Integer, ApplicationStatus> statuses =
        awaitNodes(
            "learned of version " + version,
            status -> status.deployment().sequence() >= deployment.sequence());
    if (statuses.values().stream().noneMatch(status -> status.loadedVersions().contains(version))) {
      int nodeId = statuses.keySet().iterator().next();
      progressListener.accept(
          "Uploading version %s (%d bytes) to node %d"
              .formatted(version, Files.size(bundle), nodeId));
      BundleMessage.Chunk chunk;
      long offset = 0;
      do {
        chunk = BundleDirectory.readChunk(bundle, new BundleMessage.Query(version, offset));
        admin.uploadChunk(nodeId, chunk, stepTimeout).join();
        offset += chunk.bytes().length;
      } while (!chunk.isLast());
      awaitFirstLoad(nodeId, version);
    }
    statuses = awaitNodes("loaded version " + version, status -> hasEndedLoad(status, version));
    statuses.forEach((nodeId, status) -> checkLoaded(nodeId, status, version));
    if (statuses.size() <= listMemberIds().size() / 2) {
      throw new IllegalStateException(
          "only nodes %s answer; a deployment needs a majority of %s"
              .formatted(statuses.keySet(), listMemberIds()));
    }
    progressListener.accept(
        "Nodes %s have loaded version %s".formatted(statuses.keySet(), version));
    return List.copyOf(statuses.keySet());
  }

  /** The other nodes get a candidate only from a node that has loaded it. */
  private void awaitFirstLoad(int nodeId, String version) {
    ApplicationStatus status =
        awaitNodes(
                "loaded version " + version,
                id -> id == nodeId,
                node -> hasEndedLoad(node, version))
            .get(nodeId);
    if (status == null) {
      throw new IllegalStateException(
          "node %d stopped answering while it loaded version %s; see its log"
              .formatted(nodeId, version));
    }
    checkLoaded(nodeId, status, version);
  }

  private static boolean hasEndedLoad(ApplicationStatus status, String version) {
    return status.loadedVersions().contains(version)
        || status.failedVersions().contains(version)
        || !status.deployment().listVersions().contains(version);
  }

  private void checkLoaded(int nodeId, ApplicationStatus status, String version) {
    if (!status.loadedVersions().contains(version)) {
      // The node answers with its error.
      admin.checkVersion(nodeId, version, 0, stepTimeout).join();
    }
  }

  private void checkVersion(List<Integer> nodeIds, String version, CheckOptions options) {
    if (options.keyCount() == 0) {
      return;
    }
    Response.VersionCheck check = runCheck(nodeIds, version, options.keyCount());
    check.examples().stream().flatMap(String::lines).forEach(progressListener);
    String summary =
        "of the replayed invocations, %d match, %d differ and %d fail"
            .formatted(check.matchedCount(), check.differenceCount(), check.failureCount());
    if (check.failureCount() > 0
        || (check.differenceCount() > 0 && !options.acceptsDifferences())) {
      throw new IllegalStateException(
          "version %s was not activated: %s; pass %s if that is intended"
              .formatted(
                  version,
                  summary,
                  check.failureCount() > 0 ? "--sample 0" : "--accept-differences"));
    }
    progressListener.accept("Checked version " + version + ": " + summary);
  }

  /** Leaves a node only if it declines. One that stops answering may have died of the candidate. */
  private Response.VersionCheck runCheck(List<Integer> nodeIds, String version, int keyCount) {
    try {
      return admin.checkVersion(nodeIds.getFirst(), version, keyCount, stepTimeout).join();
    } catch (CompletionException failure) {
      if (nodeIds.size() > 1
          && failure.getCause() instanceof DockslipException refusal
          && refusal.getReason() == DockslipException.Reason.OVERLOADED) {
        progressListener.accept("Repeating on another node: " + refusal.getMessage());
        return runCheck(nodeIds.subList(1, nodeIds.size()), version, keyCount);
      }
      throw failure;
    }
  }

  private void withdrawCandidate(Deployment staged) {
    try {
      admin.setDeployment(staged.withCandidate("")).join();
    } catch (CompletionException failure) {
      progressListener.accept(
          "Version "
              + staged.candidateVersion()
              + " may stay loaded, but unused, until the next deployment");
    }
  }

  /** Returns the old versions that are known to have no open call. */
  private List<String> listRetirableVersions(Deployment staged) {
    List<String> versions = new ArrayList<>(staged.withdrawnVersions());
    staged.previousVersions().stream().skip(ROLLBACK_DEPTH - 1).forEach(versions::add);
    if (versions.isEmpty()) {
      return versions;
    }
    try {
      List<Response.OpenCall> calls =
          client.getAdmin().listOpenCalls(Duration.ZERO, MAX_LISTED_CALL_COUNT).join();
      calls.forEach(call -> versions.remove(call.applicationVersion()));
      return calls.size() < MAX_LISTED_CALL_COUNT ? versions : List.of();
    } catch (CompletionException partitionUnavailable) {
      return List.of();
    }
  }

  private Result commitAndAwait(Deployment next) {
    admin.setDeployment(next).join();
    progressListener.accept(
        "Version " + next.activeVersion() + " is active; waiting for the leaders to switch");
    return awaitSettled(next);
  }

  private Result awaitSettled(Deployment deployment) {
    Map<Integer, ApplicationStatus> statuses =
        awaitNodes(
            "switched to the active version " + deployment.activeVersion(),
            status ->
                status.deployment().sequence() >= deployment.sequence() && status.isSettled());
    return new Result(
        findLatest(statuses),
        listMemberIds().stream().filter(id -> !statuses.containsKey(id)).toList());
  }

  /** Waits until each node that answers meets {@code condition}. */
  private Map<Integer, ApplicationStatus> awaitNodes(
      String description, Predicate<ApplicationStatus> condition) {
    return awaitNodes(description, _ -> true, condition);
  }

  private Map<Integer, ApplicationStatus> awaitNodes(
      String description, IntPredicate isAwaited, Predicate<ApplicationStatus> condition) {
    long startNanos = System.nanoTime();
    while (true) {
      Map<Integer, ApplicationStatus> statuses = admin.getStatuses().join();
      List<Integer> pendingIds =
          statuses.isEmpty()
              ? listMemberIds()
              : statuses.entrySet().stream()
                  .filter(
                      entry -> isAwaited.test(entry.getKey()) && !condition.test(entry.getValue()))
                  .map(Map.Entry::getKey)
                  .toList();
      if (pendingIds.isEmpty()) {
        return statuses;
      }
      if (System.nanoTime() - startNanos >= stepTimeout.toNanos()) {
        throw new IllegalStateException(
            "nodes %s have not %s within %d s; see 'dockslip status' and their logs"
                .formatted(pendingIds, description, stepTimeout.toSeconds()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private Map<Integer, ApplicationStatus> readStatuses() {
    return awaitNodes("answered", _ -> true);
  }

  private List<Integer> listMemberIds() {
    return client.getPlacement().members().stream()
        .filter(member -> member.state() != Placement.MemberState.REMOVED && !member.dead())
        .map(Placement.Member::id)
        .toList();
  }
}
