package history;

import dev.dockslip.client.*;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/** Up to five node processes on loopback, optionally with a proxy per ordered pair of nodes and per client port. */
final class Cluster {
  static final int BASE_PORT = Integer.parseInt(System.getenv().getOrDefault("BASE_PORT", "21000"));
  private final String clusterId = UUID.randomUUID().toString();
  private final boolean hasProxies;
  final List<Integer> nodeIds;
  final Map<Integer, Process> processes = new ConcurrentSkipListMap<>();
  final Map<String, String> settings = new TreeMap<>(Map.of("log.retention", "64MiB"));
  final Map<Integer, Map<String, String>> environments = new HashMap<>();
  final Map<Integer, TcpProxy> proxies = new HashMap<>();
  final List<String> unexpectedExits = new CopyOnWriteArrayList<>();

  Cluster(int nodeCount, boolean hasProxies) throws IOException {
    this.hasProxies = hasProxies;
    nodeIds = IntStream.rangeClosed(1, nodeCount).boxed().toList();
    for (int targetId : hasProxies ? nodeIds : List.<Integer>of()) {
      for (int sourceId = 0; sourceId <= nodeCount; sourceId++) {
        if (sourceId != targetId) {
          proxies.put(sourceId * 10 + targetId, new TcpProxy(getProxyPort(sourceId, targetId), getClientPort(targetId) + (sourceId == 0 ? 0 : 2)));
        }
      }
    }
  }

  /** Source 0 stands for all clients. */
  TcpProxy getProxy(int sourceId, int targetId) { return proxies.get(sourceId * 10 + targetId); }
  private static int getProxyPort(int sourceId, int targetId) { return BASE_PORT + 30 + sourceId * 10 + targetId; }
  static int getClientPort(int nodeId) { return BASE_PORT + nodeId * 3; }
  Path getDataDirectory(int nodeId) { return Main.workDirectory.resolve("node-" + nodeId); }
  String readLog(int nodeId) throws IOException { return Files.readString(Path.of(getDataDirectory(nodeId) + ".log")); }
  private String getConfigurationFile(int nodeId) { return getDataDirectory(nodeId) + ".properties"; }
  String getClientAddress(int nodeId) { return "127.0.0.1:" + (hasProxies ? getProxyPort(0, nodeId) : getClientPort(nodeId)); }

  void cutLink(int firstId, int secondId) {
    for (TcpProxy proxy : List.of(getProxy(firstId, secondId), getProxy(secondId, firstId))) proxy.blocksRequests = proxy.blocksResponses = true;
  }

  void restoreNetwork() { proxies.values().forEach(TcpProxy::clearFaults); }

  private void writeConfiguration(int nodeId) throws IOException {
    Map<String, Object> values = new TreeMap<>(settings);
    for (String setting : Main.getOption("settings", "").split(",")) {
      if (!setting.isEmpty()) values.put(setting.split("=")[0], setting.split("=")[1]);
    }
    values.putAll(Map.of("node.id", nodeId, "node.data-directory", getDataDirectory(nodeId), "cluster.id", clusterId,
        "listen.client", "127.0.0.1:" + getClientPort(nodeId), "listen.http", "127.0.0.1:" + (getClientPort(nodeId) + 1),
        "application.jar", Main.workDirectory.resolve("application.jar"), "application.property.url", "http://127.0.0.1:" + BASE_PORT));
    for (int memberId : nodeIds) {
      values.put("member." + memberId + ".client-address", getClientAddress(memberId));
      values.put("member." + memberId + ".peer-address",
          "127.0.0.1:" + (hasProxies && memberId != nodeId ? getProxyPort(nodeId, memberId) : getClientPort(memberId) + 2));
    }
    Files.write(Path.of(getConfigurationFile(nodeId)), values.entrySet().stream().map(Object::toString).toList());
  }

  private ProcessBuilder createCommand(String javaOptions, String... arguments) {
    ProcessBuilder builder = new ProcessBuilder(Main.distributionDirectory + "/bin/dockslip").redirectErrorStream(true).directory(Main.workDirectory.toFile());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("DOCKSLIP_JAVA_OPTIONS", javaOptions + " -Djava.io.tmpdir=" + Main.workDirectory);
    return builder;
  }

  String runCommand(String... arguments) throws Exception {
    Process process = createCommand("-Xmx256m -XX:TieredStopAtLevel=1", arguments).start();
    String output = new String(process.getInputStream().readAllBytes()).strip();
    return "exit " + process.waitFor() + ": " + output;
  }

  void startCluster() throws Exception {
    List<Process> bootstraps = new ArrayList<>();
    for (int nodeId : nodeIds) {
      writeConfiguration(nodeId);
      bootstraps.add(createCommand("-Xmx256m -XX:TieredStopAtLevel=1", "bootstrap", "--config", getConfigurationFile(nodeId)).start());
    }
    for (Process process : bootstraps) {
      String output = new String(process.getInputStream().readAllBytes());
      if (process.waitFor() != 0) throw new IllegalStateException("bootstrap failed: " + output);
    }
    for (int nodeId : nodeIds) startNode(nodeId);
    waitUntilReady();
  }

  void startNode(int nodeId) throws IOException {
    writeConfiguration(nodeId);
    String heap = Main.getOption("heap", "768m");
    ProcessBuilder builder = createCommand("-Xms" + heap + " -Xmx" + heap + " " + Main.getOption("java-options", ""), "server", "--config", getConfigurationFile(nodeId));
    builder.environment().putAll(environments.getOrDefault(nodeId, Map.of()));
    Process process = builder.redirectOutput(ProcessBuilder.Redirect.appendTo(new File(getDataDirectory(nodeId) + ".log"))).start();
    processes.put(nodeId, process);
    process.onExit().thenRunAsync(() -> {
      if (processes.remove(nodeId, process)) {
        unexpectedExits.add("node " + nodeId + " exited with status " + process.exitValue());
        Main.logMessage("node %d exited with status %d", nodeId, process.exitValue());
      }
    }, Main::startThread);
  }

  void killNode(int nodeId) {
    Process process = processes.remove(nodeId);
    if (process != null) process.destroyForcibly().onExit().join();
  }

  /** Sends SIGTERM, and returns false if the node needed SIGKILL after 40 s. */
  boolean terminateNode(int nodeId) throws InterruptedException {
    Process process = processes.remove(nodeId);
    if (process == null) return true;
    process.destroy();
    boolean hasExited = process.waitFor(40, TimeUnit.SECONDS);
    process.destroyForcibly().waitFor();
    return hasExited;
  }

  void sendSignal(String signal, List<Integer> targetIds) throws Exception {
    StringBuilder command = new StringBuilder();
    for (int nodeId : targetIds) {
      Process process = processes.get(nodeId);
      if (process != null) command.append(" ").append(process.pid());
    }
    if (!command.isEmpty()) runProcess("bash", "-c", "kill -" + signal + command);
  }

  /** Compiles process_faults.c, and returns the path for LD_PRELOAD. */
  static String compileFaultLibrary() throws Exception {
    Path library = Main.workDirectory.resolve("process_faults.so");
    runProcess("cc", "-shared", "-fPIC", "-O1", "-o", library, Main.sourceDirectory.resolve("process_faults.c"), "-ldl");
    return library.toString();
  }

  /** Must precede the start of the nodes. */
  void enableSyncDelays() throws Exception {
    String library = compileFaultLibrary();
    nodeIds.forEach(nodeId -> environments.put(nodeId, Map.of("LD_PRELOAD", library, "FAULT_SYNC_SWITCH", getDataDirectory(nodeId) + ".delay")));
  }

  /** Delays each fsync under {@code subdirectory} of the node's data directory: "state", "log", or "" for both. */
  void setSyncDelay(int nodeId, String subdirectory, int delayMillis) throws IOException {
    Path switchFile = Path.of(getDataDirectory(nodeId) + ".delay");
    if (delayMillis == 0) Files.deleteIfExists(switchFile);
    else Files.writeString(switchFile, delayMillis + " /node-" + nodeId + "/" + subdirectory);
  }

  static void runProcess(Object... arguments) throws Exception {
    int status = new ProcessBuilder(Arrays.stream(arguments).map(Object::toString).toList()).inheritIO().start().waitFor();
    if (status != 0) throw new IOException(Arrays.toString(arguments) + " exited with status " + status);
  }

  /** Returns the body of a 200 response, or null. */
  String fetchPath(int nodeId, String path) {
    try {
      URLConnection connection = URI.create("http://127.0.0.1:" + (getClientPort(nodeId) + 1) + path).toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(1000);
      connection.setReadTimeout(1000);
      try (InputStream input = connection.getInputStream()) { return new String(input.readAllBytes()); }
    } catch (IOException exception) {
      return null;
    }
  }

  record Response(int status, tools.jackson.databind.JsonNode body) {}

  private static final java.net.http.HttpClient HTTP = java.net.http.HttpClient.newBuilder().version(java.net.http.HttpClient.Version.HTTP_1_1).proxy(java.net.http.HttpClient.Builder.NO_PROXY).build();
  static final tools.jackson.databind.ObjectMapper JSON = new tools.jackson.databind.ObjectMapper();

  /** Returns status 0 if there is no response. */
  Response sendRequest(int nodeId, String method, String path, String body, String... headers) {
    var request = java.net.http.HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (getClientPort(nodeId) + 1) + path)).timeout(java.time.Duration.ofSeconds(Main.getIntOption("http-timeout", 5)))
        .method(method, java.net.http.HttpRequest.BodyPublishers.ofString(body == null ? "" : body));
    if (body != null) request.header("Content-Type", "application/json");
    if (headers.length > 0) request.headers(headers);
    try {
      var response = HTTP.send(request.build(), java.net.http.HttpResponse.BodyHandlers.ofString());
      return new Response(response.statusCode(), JSON.readTree(response.body()));
    } catch (IOException | InterruptedException exception) {
      return new Response(0, JSON.createObjectNode());
    }
  }

  boolean areNodesReady() { return processes.keySet().stream().allMatch(nodeId -> fetchPath(nodeId, "/health/ready") != null); }
  void waitUntilReady() throws Exception { Main.requireWithin(90, "all running nodes are ready", this::areNodesReady); }

  DockslipClient connectClient() {
    for (int attempt = 0; ; attempt++) {
      try {
        return DockslipClient.connect(nodeIds.stream().map(this::getClientAddress).toList());
      } catch (DockslipException exception) {
        if (attempt == 3) throw exception;
      }
    }
  }

  /** Waits until each partition has its preferred leader, after which no handover is pending. */
  static void waitForPreferredLeaders(DockslipClient client) throws Exception {
    for (var partition : client.getPlacement().partitions()) {
      Main.requireWithin(60, "partition " + partition.id() + " has its preferred leader",
          () -> client.getAdmin().findLeaderId(partition.id()).get().equals(client.getPlacement().getGroup(partition.id()).replicas().getFirst()));
    }
  }

  static List<String> findKeys(DockslipClient client, int partition, String prefix, int keyCount) {
    return IntStream.iterate(0, index -> index + 1).mapToObj(index -> prefix + index)
        .filter(key -> client.getPlacement().findPartition(key).id() == partition).limit(keyCount).toList();
  }

  static int findLedPartition(DockslipClient client, int nodeId) {
    return client.getPlacement().partitions().stream().filter(partition -> client.getAdmin().findLeaderId(partition.id()).join() == nodeId).findFirst().orElseThrow().id();
  }
}
