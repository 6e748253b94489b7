package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.HISTORY;
import static dev.dockslip.server.ScriptedApplication.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalClusterBuilder;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Three node processes that run {@link ScriptedApplication}, its service, and a client. */
public final class ScriptedCluster implements AutoCloseable {
  /** Keeps start-up short and memory low on a small machine. */
  public static final List<String> JVM_OPTIONS = List.of("-Xmx256m", "-XX:TieredStopAtLevel=1");

  public final RecordingService service = new RecordingService();
  public final LocalCluster nodes;
  public final DockslipClient client;
  public final Admin admin;
  public final Producer producer;

  public ScriptedCluster(Path directory, Map<String, String> settings) throws IOException {
    this(LocalCluster.builder(directory), settings);
  }

  public ScriptedCluster(LocalClusterBuilder baseBuilder, Map<String, String> settings)
      throws IOException {
    LocalClusterBuilder builder =
        baseBuilder
            .partitionCount(3)
            .applicationProvider(ScriptedApplication.class)
            .applicationProperty(ScriptedApplication.SERVICE_URL_PROPERTY, service.getUrl())
            .setting("log.retention", "8MiB")
            .setting("limits.min-free-disk", "16MiB")
            .jvmOptions(JVM_OPTIONS);
    settings.forEach(builder::setting);
    nodes = builder.start();
    client = DockslipClient.connect(nodes.getClientAddresses());
    admin = client.getAdmin();
    producer = client.openProducer(ProducerSettings.anonymous());
  }

  public CompletableFuture<Outcome> submitScript(String key, Step... steps) {
    return producer.submit(SCRIPTS, key, steps);
  }

  /** Runs a script to its commit, and returns its reply. */
  public List<String> runScript(String key, Step... steps) {
    return awaitReply(submitScript(key, steps));
  }

  public static List<String> awaitReply(CompletableFuture<Outcome> submission) {
    Outcome outcome = awaitResult(submission);
    assertThat(outcome.status()).as(outcome.error()).isEqualTo(Outcome.Status.PROCESSED);
    return List.of(outcome.decodeReply(Codec.json(String[].class)).orElseThrow());
  }

  public List<String> readHistory(String key) {
    return readHistory(SCRIPTS, key);
  }

  public List<String> readHistory(KeyType<?> keyType, String key) {
    return List.of(
        awaitResult(client.getStateReader().readValue(keyType, key, HISTORY))
            .orElse(new String[0]));
  }

  public Response.KeyState readKey(String key) {
    return awaitResult(client.getStateReader().readKey(SCRIPTS.name(), key));
  }

  public Response.KeyState waitUntilPaused(String key) {
    waitUntil(key + " is paused", () -> readKey(key).paused());
    return readKey(key);
  }

  public List<Response.FailedInvocation> listDeadLetters(String key) {
    return awaitResult(admin.listDeadLetters(100)).stream()
        .filter(letter -> letter.key().equals(key))
        .toList();
  }

  /** Returns the path of a file that does not exist until {@link #createSignalFile} is called. */
  public String getSignalFile(String name) {
    return nodes.getDirectory().resolve(name + ".signal").toString();
  }

  public void createSignalFile(String name) throws IOException {
    Files.createFile(Path.of(getSignalFile(name)));
  }

  public LocalNode findLeader(String key) {
    return nodes.getNode(
        awaitResult(admin.findLeaderId(client.getPlacement().findPartition(key).id())));
  }

  /** Kills the leader of {@code key}, and returns once another node has taken over. */
  public void killLeader(String key) {
    nodes.start();
    LocalNode leader = findLeader(key);
    leader.kill();
    assertThat(findLeader(key).getId()).isNotEqualTo(leader.getId());
  }

  @Override
  public void close() {
    client.close();
    nodes.close();
    service.close();
  }
}
