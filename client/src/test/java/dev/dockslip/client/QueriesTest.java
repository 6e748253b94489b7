package dev.dockslip.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.ValueState;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueriesTest {
  private static final MapState<String> DOCKS = new MapState<>("docks", Codec.utf8());

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final DockslipClient client = cluster.connectClient();

  @Test
  void readsAValueFromItsKeysLeader() {
    var value =
        client
            .getStateReader()
            .readValue(
                ScriptedCluster.KEY_TYPE,
                cluster.findKey(1),
                new ValueState<>("status", Codec.utf8()));
    var read = cluster.takeRequest(Request.ReadKey.class);
    read.respond(
        new Response.KeyState(
            List.of(createValue("status", "loaded")),
            List.of(),
            false,
            0,
            0,
            List.of(),
            List.of(),
            "",
            null));

    assertThat(read.nodeId()).isEqualTo(2);
    assertThat(cluster.getResult(value)).contains("loaded");
  }

  @Test
  void doesNotTakeTheNextMapEntryForAMissingOne() {
    var entry = client.getStateReader().readMapEntry(ScriptedCluster.KEY_TYPE, "key", DOCKS, "a");
    cluster
        .takeRequest(Request.ReadMapEntries.class)
        .respond(new Response.MapEntries(List.of(createValue("b", "busy")), false));

    assertThat(cluster.getResult(entry)).isEmpty();
  }

  @Test
  void startsTheNextMapPageAfterTheLastEntry() {
    var page = client.getStateReader().readMapPage(ScriptedCluster.KEY_TYPE, "key", DOCKS, "", 1);
    cluster
        .takeRequest(Request.ReadMapEntries.class)
        .respond(new Response.MapEntries(List.of(createValue("b", "busy")), true));

    assertThat(cluster.getResult(page))
        .isEqualTo(new StateReader.MapPage<>(Map.of("b", "busy"), "b\0"));
  }

  @Test
  void listsFailuresAcrossPagesAndPartitionsUpToTheLimit() {
    var failure = new Response.FailedInvocation("shipment", "key", 1, "error");
    var listing = client.getAdmin().listDeadLetters(3);
    cluster
        .takeRequest(Request.ListFailures.class)
        .respond(new Response.Failures(List.of(failure), new byte[] {7}));
    var secondPage = cluster.takeRequest(Request.ListFailures.class);
    secondPage.respond(new Response.Failures(List.of(failure), new byte[0]));
    var thirdPage = cluster.takeRequest(Request.ListFailures.class);
    thirdPage.respond(new Response.Failures(List.of(failure, failure), new byte[] {8}));

    assertThat(secondPage.request().pageToken()).containsExactly(7);
    assertThat(thirdPage.request().partition()).isEqualTo(1);
    assertThat(cluster.getResult(listing)).hasSize(3);
  }

  @Test
  void warnsThatARefusedCommandMayHaveTakenEffectEarlier() {
    var skip = client.getAdmin().skipInvocation("shipment", cluster.findKey(0), 9);
    cluster.takeRequest(Request.ControlKey.class);
    cluster.getNode(3).sendNotification(cluster.electLeader(0, 3));
    cluster.takeRequest(Request.ControlKey.class).refuse(ErrorCode.CONFLICT);

    assertThat(cluster.getFailure(skip))
        .hasMessageContaining("may have taken effect")
        .matches(failure -> ((DockslipException) failure).hasUnansweredAttempt());
  }

  @Test
  void unansweredFetchHasNoEffect() {
    var fetch =
        client
            .getManualConsumer(new Output<>("notes", Codec.utf8()), "audit")
            .fetchEmits(0, new Cursor(1, 1, 1), 1000, Duration.ZERO);
    cluster.takeRequest(Request.Fetch.class);
    cluster.getNode(3).sendNotification(cluster.electLeader(0, 3));
    cluster.takeRequest(Request.Fetch.class).refuse(ErrorCode.CONFLICT);

    assertThat(cluster.getFailure(fetch).hasUnansweredAttempt()).isFalse();
  }

  @Test
  void warnsThatAnInterruptedPurgeHasTakenEffectInPart() {
    var purge = client.getAdmin().purgeInbox("shipment", cluster.findKey(0));
    for (int deletedCount : new int[] {0, 7}) {
      cluster
          .takeRequest(Request.PurgeInbox.class)
          .respond(new Response.Purged(deletedCount, new byte[] {1}, /* waiting= */ false));
    }
    cluster.takeRequest(Request.PurgeInbox.class).refuse(ErrorCode.CONFLICT);

    assertThat(cluster.getFailure(purge).hasUnansweredAttempt()).isTrue();
  }

  @Test
  void watchesTheWholeOutputWhileThereAreMoreKeysThanANodeAllows() {
    List<String> values = new ArrayList<>();
    List<PreviewStream> streams = new ArrayList<>();
    for (int index = 0; index < 1100; index++) {
      streams.add(
          client.watchPreviews(
              ScriptedCluster.OUTPUT, "key-" + index, preview -> values.add(preview.key())));
    }
    List<String> watchedKeys = takeWatchedKeys();
    assertThat(watchedKeys).hasSizeLessThanOrEqualTo(1024).contains(PreviewWatches.ALL_KEYS);
    for (String key : List.of("key-0", "key-1099", "other")) {
      cluster
          .getNode(1)
          .sendNotification(new Response.Preview("milestones", "shipment", key, new byte[0]));
    }
    assertThat(values).containsExactly("key-0", "key-1099");

    streams.forEach(PreviewStream::close);

    assertThat(takeWatchedKeys()).isEqualTo(watchedKeys);
  }

  private List<String> takeWatchedKeys() {
    return cluster.takeRequests(Request.WatchPreviews.class).stream()
        .filter(watch -> watch.nodeId() == 1)
        .map(watch -> watch.request().key())
        .toList();
  }

  @Test
  void findsTheLeaderThatAnswers() {
    var leaderId = client.getAdmin().findLeaderId(0);
    cluster
        .takeRequest(Request.GetPartitionStatus.class)
        .respond(new Response.Failure(ErrorCode.NOT_LEADER, "", 3, 0));
    cluster
        .takeRequest(Request.GetPartitionStatus.class)
        .respond(
            new Response.PartitionStatus(
                0, 0, 0, 0, 0, "", List.of(), Response.ArchiveStatus.DISABLED));

    assertThat(cluster.getResult(leaderId)).isEqualTo(3);
  }

  @Test
  void waitsUntilEveryPartitionServes() {
    var serving = client.getAdmin().waitUntilServing(Duration.ofSeconds(1));
    cluster
        .takeRequests(Request.GetPartitionStatus.class)
        .get(0)
        .respond(
            new Response.PartitionStatus(
                0, 0, 0, 0, 0, "", List.of(), Response.ArchiveStatus.DISABLED));
    cluster.advanceMillis(1100);

    assertThat(cluster.getFailure(serving))
        .hasMessageContaining("partition 1 did not succeed within 1000 ms");
  }

  @Test
  void renewsPreviewWatchesAfterReconnectingAndEndsThemWithTheLastStream() {
    List<String> values = new ArrayList<>();
    PreviewStream stream =
        client.watchPreviews(ScriptedCluster.OUTPUT, "key", preview -> values.add(preview.value()));
    client.watchPreviews(ScriptedCluster.OUTPUT, "key", preview -> values.add("closed")).close();
    assertThat(cluster.takeRequests(Request.WatchPreviews.class))
        .hasSize(3)
        .allMatch(watch -> watch.request().enabled());

    cluster.getNode(2).closeConnections();
    cluster.advanceMillis(100);
    assertThat(cluster.takeRequest(Request.WatchPreviews.class).nodeId()).isEqualTo(2);
    cluster
        .getNode(2)
        .sendNotification(
            new Response.Preview("milestones", "shipment", "key", "a".getBytes(UTF_8)));
    cluster
        .getNode(2)
        .sendNotification(
            new Response.Preview("milestones", "shipment", "other", "b".getBytes(UTF_8)));
    assertThat(values).containsExactly("a");

    stream.close();
    assertThat(cluster.takeRequests(Request.WatchPreviews.class))
        .hasSize(3)
        .noneMatch(watch -> watch.request().enabled());
  }

  @Test
  void doesNotRenewPreviewWatchOnNodeWhoseHandshakeReportsItsRemoval() {
    client.watchPreviews(ScriptedCluster.OUTPUT, "key", preview -> {});
    assertThat(cluster.takeRequests(Request.WatchPreviews.class)).hasSize(3);

    cluster.removeMember(3);
    cluster.getNode(3).closeConnections();
    cluster.advanceMillis(100);
    assertThat(cluster.takeRequests(Request.WatchPreviews.class)).isEmpty();

    client.watchPreviews(ScriptedCluster.OUTPUT, "other", preview -> {});
    assertThat(cluster.takeRequests(Request.WatchPreviews.class))
        .extracting(ScriptedCluster.Exchange::nodeId)
        .containsExactly(1, 2);
  }

  private static Response.NamedValue createValue(String name, String value) {
    return new Response.NamedValue(name, value.getBytes(UTF_8));
  }
}
