package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.archive.store.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An object store in memory, with outages, failed requests and latency. */
public final class SimulatedObjectStore implements ObjectStore {
  private static final double MIN_LATENCY_MILLIS = 1;

  private final Simulator simulator;
  private final String location;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private @Nullable String unavailablePrefix;
  private double failureProbability;
  private double maxLatencyMillis = 30;

  public SimulatedObjectStore(Simulator simulator) {
    this(simulator, "the simulated store");
  }

  /** Nodes tell two stores apart by {@code location}. */
  public SimulatedObjectStore(Simulator simulator, String location) {
    this.simulator = simulator;
    this.location = location;
  }

  public void setAvailable(boolean isAvailable) {
    unavailablePrefix = isAvailable ? null : "";
  }

  /** Makes only the names that start with {@code prefix} unavailable, or none if it is null. */
  public void setUnavailablePrefix(@Nullable String prefix) {
    unavailablePrefix = prefix;
  }

  /** Makes requests fail at random. A write fails before or after it has taken effect. */
  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  public void setMaxLatencyMillis(double millis) {
    maxLatencyMillis = millis;
  }

  /** Returns the stored objects by name, for a test to inspect or damage. */
  public NavigableMap<String, byte[]> getObjects() {
    return objects;
  }

  @Override
  public void putObject(String name, byte[] contents) throws IOException {
    injectFailure(name);
    objects.put(name, contents);
    simulator.incrementCounter("archive.writes");
    injectFailure(name);
  }

  @Override
  public void putObjectBelow(String ancestor, String name, byte[] contents) throws IOException {
    String first = objects.ceilingKey(ancestor);
    if (first == null || !first.startsWith(ancestor)) {
      throw new IOException(ancestor + " does not exist");
    }
    putObject(name, contents);
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    return getRange(name, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte @Nullable [] getRange(String name, int offset, int length) throws IOException {
    injectFailure(name);
    byte[] contents = objects.get(name);
    return contents == null
        ? null
        : Arrays.copyOfRange(
            contents,
            Math.min(offset, contents.length),
            (int) Math.min((long) offset + length, contents.length));
  }

  @Override
  public void deleteObject(String name) throws IOException {
    injectFailure(name);
    objects.remove(name);
  }

  @Override
  public List<String> listObjects(String directory, String startAfter, int limit)
      throws IOException {
    return listNames(directory, startAfter)
        .filter(name -> !name.contains("/"))
        .limit(limit)
        .toList();
  }

  @Override
  public List<String> listDirectories(String directory) throws IOException {
    return listNames(directory, "")
        .filter(name -> name.contains("/"))
        .map(name -> name.substring(0, name.indexOf('/')))
        .distinct()
        .toList();
  }

  @Override
  public String toString() {
    return location;
  }

  long drawLatencyNanos() {
    return simulator.drawNanos(MIN_LATENCY_MILLIS, maxLatencyMillis);
  }

  private Stream<String> listNames(String directory, String startAfter) throws IOException {
    injectFailure(directory);
    return objects.tailMap(directory + startAfter, false).keySet().stream()
        .takeWhile(name -> name.startsWith(directory))
        .map(name -> name.substring(directory.length()));
  }

  private void injectFailure(String name) throws IOException {
    if ((unavailablePrefix != null && name.startsWith(unavailablePrefix))
        || (failureProbability > 0 && simulator.getRandom().nextDouble() < failureProbability)) {
      simulator.incrementCounter("archive.failed_requests");
      throw new IOException("the store is unavailable for " + name);
    }
  }
}
