package dev.dockslip.protocol;

import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The application versions that every node of a cluster loads. It is part of the {@link Placement}.
 *
 * @param sequence the number of changes so far
 * @param activeVersion the one that handles new inputs; empty while each node's configured one does
 * @param candidateVersion one that nodes load and check, but do not run; empty if there is none
 * @param previousVersions the targets of rollbacks, the most recent first
 * @param withdrawnVersions those that were rolled back. Like the previous ones, they finish their
 *     calls
 */
public record Deployment(
    long sequence,
    String activeVersion,
    String candidateVersion,
    List<String> previousVersions,
    List<String> withdrawnVersions) {
  public static final Deployment NONE = new Deployment(0, "", "", List.of(), List.of());

  private static final int MAX_VERSION_COUNT = 64;

  /** A version is also a file name on each node. */
  private static final Pattern VERSION = Pattern.compile("[A-Za-z0-9][\\w.-]{0,127}");

  /** Throws an {@link IllegalArgumentException} unless nodes can load these versions. */
  public void checkVersions() {
    List<String> versions = listVersions();
    if (versions.size() > MAX_VERSION_COUNT) {
      throw new IllegalArgumentException(
          "a deployment has at most %d versions; retire some".formatted(MAX_VERSION_COUNT));
    }
    for (String version : versions) {
      if (!VERSION.matcher(version).matches()) {
        throw new IllegalArgumentException("version '" + version + "' must match " + VERSION);
      }
    }
  }

  /** Returns the versions that only finish their calls. */
  public List<String> listOtherVersions() {
    return Stream.concat(previousVersions.stream(), withdrawnVersions.stream()).toList();
  }

  public List<String> listVersions() {
    return Stream.concat(
            Stream.of(activeVersion, candidateVersion).filter(version -> !version.isEmpty()),
            listOtherVersions().stream())
        .distinct()
        .toList();
  }

  /** Returns the next deployment, with {@code version} as its candidate, or none if it is empty. */
  public Deployment withCandidate(String version) {
    return new Deployment(
        sequence + 1, activeVersion, version, previousVersions, withdrawnVersions);
  }

  /** Returns the next deployment, in which the candidate replaces {@code runningVersion}. */
  public Deployment activateCandidate(String runningVersion, Collection<String> retiredVersions) {
    Stream<String> previous = Stream.concat(Stream.of(runningVersion), previousVersions.stream());
    return new Deployment(sequence, candidateVersion, "", previous.toList(), withdrawnVersions)
        .retireVersions(
            Stream.concat(retiredVersions.stream(), Stream.of(candidateVersion)).toList());
  }

  /** Returns the next deployment, in which the most recent previous version is active. */
  public Deployment rollBack() {
    if (previousVersions.isEmpty()) {
      throw new IllegalArgumentException("the cluster has no previous version to roll back to");
    }
    return new Deployment(
        sequence + 1,
        previousVersions.get(0),
        "",
        List.copyOf(previousVersions.subList(1, previousVersions.size())),
        Stream.concat(Stream.of(activeVersion), withdrawnVersions.stream()).toList());
  }

  /** Returns the next deployment, whose previous and withdrawn versions lack {@code versions}. */
  public Deployment retireVersions(Collection<String> versions) {
    return new Deployment(
        sequence + 1,
        activeVersion,
        candidateVersion,
        previousVersions.stream().filter(version -> !versions.contains(version)).toList(),
        withdrawnVersions.stream().filter(version -> !versions.contains(version)).toList());
  }
}
