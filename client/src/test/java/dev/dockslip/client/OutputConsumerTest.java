package dev.dockslip.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.DockslipException.Reason;
import dev.dockslip.client.ScriptedCluster.Exchange;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutputConsumerTest {
  private static final long EPOCH = 4;
  private static final long HISTORY_ID = 77;
  private static final int NAME_PARTITION = 1;

  /** Answers the requests with which a starting consumer would create its subscription. */
  private static final Response.ClaimResult EXISTING_SUBSCRIPTION =
      Response.ClaimResult.createRefusal(EPOCH - 1, /* deletionTime= */ 0);

  /** Sorts after every generated member name, which leaves partition 0 to the consumer. */
  private static final String LATER_MEMBER = "z";

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final DockslipClient client = cluster.connectClient();
  private final ArrayDeque<Runnable> handlerTasks = new ArrayDeque<>();
  private final ConsumerSettings settings =
      ConsumerSettings.named("billing").withExecutor(handlerTasks::add);
  private final List<EmitBatch<String>> batches = new ArrayList<>();

  @Test
  void collectsEmitsOfOneHistoryIntoTheNextBatchWhileTheHandlerRuns() {
    client.subscribe(ScriptedCluster.OUTPUT, settings, batches::add);
    grantPartition(10);
    takeFetch(10).respond(createEmits("a"));
    takeFetch(11).respond(createEmits("b"));
    takeFetch(12).respond(createEmits("c"));
    takeFetch(13).respond(new Response.Emits(HISTORY_ID + 1, createEmits("d").block()));

    runHandlerTasks();

    assertThat(batches)
        .map(EmitBatch::getNextCursor)
        .containsExactly(
            new Cursor(EPOCH, 11, HISTORY_ID),
            new Cursor(EPOCH, 13, HISTORY_ID),
            new Cursor(EPOCH, 14, HISTORY_ID + 1));
    assertThat(batches.get(1).emits()).map(Emitted::value).containsExactly("b", "c");
  }

  @Test
  void prefetchesOneBatchAndAcknowledgesAfterTheHandlerReturns() {
    client.subscribe(ScriptedCluster.OUTPUT, settings.withMaxBatchBytes(1), batches::add);
    grantPartition(10);
    takeFetch(10).respond(createEmits("a", "b"));
    takeFetch(12).respond(createEmits("c"));
    cluster.advanceMillis(300);
    assertThat(cluster.takeRequests(Request.Fetch.class)).isEmpty();
    assertThat(cluster.takeRequests(Request.Acknowledge.class)).isEmpty();
    assertThat(handlerTasks).hasSize(1);

    runHandlerTasks();
    cluster.advanceMillis(50);

    assertThat(batches.get(0).emits())
        .containsExactly(
            new Emitted<>(0, 11, "shipment", "key", 1, "a", null),
            new Emitted<>(0, 12, "shipment", "key", 1, "b", null));
    assertThat(batches.get(1).previousCursor()).isEqualTo(new Cursor(EPOCH, 12, HISTORY_ID));
    assertThat(batches.get(1).getNextCursor()).isEqualTo(new Cursor(EPOCH, 13, HISTORY_ID));
    assertThat(cluster.takeRequest(Request.Acknowledge.class).request().sequence()).isEqualTo(13);
    takeFetch(13);
  }

  @Test
  void fetchesAgainAfterTheHandlerThrows() {
    client.subscribe(
        ScriptedCluster.OUTPUT,
        settings,
        batch -> {
          throw new IOException("scripted failure");
        });
    grantPartition(10);
    takeFetch(10).respond(createEmits("a"));
    var prefetch = takeFetch(11);
    runHandlerTasks();
    prefetch.respond(createEmits("b"));
    cluster.advanceMillis(300);
    runHandlerTasks();

    takeFetch(10);
    assertThat(cluster.takeRequests(Request.Acknowledge.class)).isEmpty();
  }

  @Test
  void resumesFromTheStoreWhenAHandlerThrowsAfterItsCommit() {
    Map<Integer, Cursor> cursors = new HashMap<>(Map.of(0, new Cursor(EPOCH - 1, 15, HISTORY_ID)));
    client.subscribe(
        ScriptedCluster.OUTPUT,
        settings,
        (partition, offered) ->
            cursors.merge(partition, offered, (stored, unused) -> stored.claim(offered.epoch())),
        batch -> {
          cursors.put(batch.partition(), cursors.get(batch.partition()).advance(batch));
          throw new IOException("scripted loss of the commit's answer");
        });
    grantPartition(10);
    takeFetch(15).respond(createEmits("a", "b"));
    takeFetch(17);
    runHandlerTasks();
    cluster.advanceMillis(100);
    runHandlerTasks();

    takeFetch(17);
    assertThat(cursors).containsEntry(0, new Cursor(EPOCH, 17, HISTORY_ID));
  }

  @Test
  void deliversNothingWhenTheStoreHasALaterEpoch() {
    client.subscribe(
        ScriptedCluster.OUTPUT,
        settings,
        (partition, offered) -> new Cursor(EPOCH + 1, 10, HISTORY_ID).claim(offered.epoch()),
        batches::add);
    grantPartition(10);
    cluster.takeRequest(Request.Acknowledge.class).refuse(ErrorCode.FENCED);
    cluster.advanceMillis(20_000);

    assertThat(handlerTasks).isEmpty();
    assertThat(cluster.takeRequests(Request.ToSubscription.class))
        .allMatch(exchange -> exchange.request() instanceof Request.JoinSubscription);
  }

  @Test
  void failsWhenTheStoreHasAnEpochThatTheClusterHasNotIssued() {
    OutputConsumer consumer =
        client.subscribe(
            ScriptedCluster.OUTPUT,
            settings,
            (partition, offered) -> new Cursor(EPOCH + 500, 10, HISTORY_ID).claim(offered.epoch()),
            batches::add);
    grantPartition(10);
    cluster.takeRequest(Request.Acknowledge.class).respond(new Response.Done());
    cluster.advanceMillis(5100);

    assertThat(cluster.getFailure(consumer.getTermination()))
        .hasMessageContaining("another cluster");
    assertThat(batches).isEmpty();
  }

  @Test
  void refusesABatchThatDoesNotFollowTheStoredCursor() {
    EmitBatch<String> batch =
        new EmitBatch<>(
            0,
            new Cursor(EPOCH, 10, HISTORY_ID),
            HISTORY_ID,
            List.of(new Emitted<>(0, 11, "shipment", "key", 1, "a", null)));

    assertThatThrownBy(() -> new Cursor(EPOCH + 1, 10, HISTORY_ID).advance(batch))
        .isInstanceOf(DockslipException.class);
    assertThatThrownBy(() -> new Cursor(EPOCH, 11, HISTORY_ID).advance(batch))
        .isInstanceOf(DockslipException.class);
  }

  @Test
  void claimsAgainAfterFencingOnlyIfStillAssigned() {
    client.subscribe(ScriptedCluster.OUTPUT, settings, batches::add);
    grantPartition(0);
    takeFetch(0).refuse(ErrorCode.FENCED);
    cluster.advanceMillis(5000);
    assertThat(cluster.takeRequests(Request.ConditionalClaim.class)).isEmpty();

    var joins = cluster.takeRequests(Request.JoinSubscription.class);
    assertThat(joins).as("the unanswered heartbeat, and four renewals of the session").hasSize(5);
    joins.forEach(join -> answerHeartbeat(join, /* complete= */ true, LATER_MEMBER));
    answerHeartbeat(/* complete= */ true, LATER_MEMBER);
    assertThat(cluster.takeRequest(Request.ConditionalClaim.class).request().partition()).isZero();
  }

  @Test
  void rebalancesOnlyOnACompleteMemberList() {
    client.subscribe(ScriptedCluster.OUTPUT, settings, batches::add);
    grantPartition(0);
    answerHeartbeat(/* complete= */ false);
    cluster.advanceMillis(1000);
    assertThat(cluster.takeRequests(Request.ConditionalClaim.class)).isEmpty();

    answerHeartbeat(/* complete= */ true);
    answerHeartbeat(/* complete= */ true);
    assertThat(cluster.takeRequest(Request.ConditionalClaim.class).request().partition())
        .isEqualTo(1);
  }

  @Test
  void acknowledgesTheRunningBatchWhenItLosesAPartition() {
    client.subscribe(ScriptedCluster.OUTPUT, settings, batches::add);
    grantPartition(0);
    takeFetch(0).respond(createEmits("a"));
    takeFetch(1).respond(createEmits("b"));
    answerHeartbeat(/* complete= */ true, "!");
    runHandlerTasks();

    assertThat(batches).hasSize(1);
    assertThat(cluster.takeRequest(Request.Acknowledge.class).request().sequence()).isEqualTo(1);
  }

  @Test
  void acknowledgesAndThenLeavesOnClose() {
    OutputConsumer consumer = client.subscribe(ScriptedCluster.OUTPUT, settings, batches::add);
    grantPartition(0);
    answerHeartbeat(/* complete= */ true, LATER_MEMBER);
    takeFetch(0).respond(createEmits("a"));
    var closed = consumer.closeAsync();
    runHandlerTasks();
    assertThat(cluster.takeRequests(Request.JoinSubscription.class)).isEmpty();

    cluster.takeRequest(Request.Acknowledge.class).respond(new Response.Done());
    var leave = cluster.takeRequest(Request.JoinSubscription.class);
    assertThat(leave.request().timeoutMillis()).isZero();
    leave.respond(new Response.Members(List.of(LATER_MEMBER), true, List.of()));
    cluster.getResult(closed);
  }

  @Test
  void failsWhenItsCursorIsNoLongerKept() {
    OutputConsumer consumer =
        client.subscribe(
            ScriptedCluster.OUTPUT,
            settings,
            (partition, offered) -> new Cursor(EPOCH, 3, HISTORY_ID),
            batches::add);
    grantPartition(10);
    takeFetch(3).refuse(ErrorCode.CONFLICT);
    cluster.advanceMillis(5100);

    assertThat(cluster.getFailure(consumer.getTermination()).getReason())
        .isEqualTo(Reason.CONFLICT);
  }

  @Test
  void endsWithTheClient() {
    OutputConsumer consumer = client.subscribe(ScriptedCluster.OUTPUT, settings, batches::add);
    grantPartition(0);
    client.close();

    assertThat(cluster.getFailure(consumer.getTermination()).getReason()).isEqualTo(Reason.CLOSED);
    assertThat(
            cluster
                .getFailure(
                    client
                        .subscribe(ScriptedCluster.OUTPUT, settings, batches::add)
                        .getTermination())
                .getReason())
        .isEqualTo(Reason.CLOSED);
  }

  /** Assigns partition 0 to the consumer, and answers its claim. */
  private void grantPartition(long acknowledgedSequence) {
    cluster.takeRequest(Request.ConditionalClaim.class).respond(EXISTING_SUBSCRIPTION);
    answerHeartbeat(/* complete= */ true, LATER_MEMBER);
    answerHeartbeat(/* complete= */ true, LATER_MEMBER);
    cluster.advanceMillis(800);
    var claims = cluster.takeRequests(Request.ConditionalClaim.class);
    assertThat(claims)
        .map(claim -> claim.request().partition())
        .containsExactlyInAnyOrder(0, NAME_PARTITION);
    for (var claim : claims) {
      claim.respond(
          claim.request().partition() == NAME_PARTITION
              ? EXISTING_SUBSCRIPTION
              : new Response.ClaimResult(
                  /* isClaimed= */ true,
                  new Response.Claimed(EPOCH, acknowledgedSequence, HISTORY_ID)));
    }
    runHandlerTasks();
  }

  private void answerHeartbeat(boolean complete, String... otherMembers) {
    answerHeartbeat(cluster.takeRequest(Request.JoinSubscription.class), complete, otherMembers);
  }

  private void answerHeartbeat(
      Exchange<Request.JoinSubscription> join, boolean complete, String... otherMembers) {
    List<String> members = new ArrayList<>(List.of(otherMembers));
    members.add(join.request().member());
    Collections.sort(members);
    join.respond(new Response.Members(members, complete, List.of()));
  }

  private Exchange<Request.Fetch> takeFetch(long expectedAfterSequence) {
    Exchange<Request.Fetch> fetch = cluster.takeRequest(Request.Fetch.class);
    assertThat(fetch.request().afterSequence()).isEqualTo(expectedAfterSequence);
    assertThat(fetch.request().epoch()).isEqualTo(EPOCH);
    assertThat(fetch.request().historyId()).isEqualTo(HISTORY_ID);
    return fetch;
  }

  private void runHandlerTasks() {
    cluster.loop.runDueTasks();
    while (!handlerTasks.isEmpty()) {
      handlerTasks.remove().run();
      cluster.loop.runDueTasks();
    }
  }

  private static Response.Emits createEmits(String... values) {
    ByteWriter block = new ByteWriter();
    for (String value : values) {
      new Emit("shipment", "key", 1, value.getBytes(UTF_8)).writeTo(block);
    }
    return new Response.Emits(HISTORY_ID, block.toByteArray());
  }
}
