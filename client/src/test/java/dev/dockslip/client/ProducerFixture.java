package dev.dockslip.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ScriptedCluster.Exchange;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** A client on a scripted cluster, and the steps that producer tests share. */
abstract class ProducerFixture {
  static final ProducerSettings SETTINGS =
      ProducerSettings.named("feed").withDeliveryTimeout(Duration.ofMinutes(1));
  static final Response.Produced ALL_PROCESSED = new Response.Produced(List.of());
  static final long EPOCH = 5;

  final ScriptedCluster cluster = new ScriptedCluster();
  final DockslipClient client = cluster.connectClient();

  Producer openProducer(ProducerSettings settings) {
    return openProducer(settings, partition -> createOpenState(EPOCH, 0, 0));
  }

  Producer openProducer(ProducerSettings settings, IntFunction<Response> answers) {
    var opening = client.openProducerAsync(settings);
    for (long expectedEpoch : new long[] {0, EPOCH}) {
      var open = cluster.takeRequest(Request.OpenNamedProducer.class);
      assertThat(open.request().epoch()).isEqualTo(expectedEpoch);
      open.respond(answers.apply(open.request().partition()));
    }
    return cluster.getResult(opening);
  }

  static Response.ProducerState createOpenState(
      long epoch, long lastPosition, long settledPosition) {
    return new Response.ProducerState(
        /* isOpen= */ true, epoch, lastPosition, settledPosition, 0, 0, 0, PositionToken.NONE);
  }

  Submission createSubmission(int partition, int payloadBytes) {
    return Submission.of(
        ScriptedCluster.KEY_TYPE, cluster.findKey(partition), "x".repeat(payloadBytes));
  }

  CompletableFuture<Outcome> submitInput(Producer producer, int partition) {
    return submitInput(producer, createSubmission(partition, 1));
  }

  CompletableFuture<Outcome> submitInput(Producer producer, Submission submission) {
    CompletableFuture<Outcome> outcome = producer.submit(submission);
    cluster.loop.runDueTasks();
    return outcome;
  }

  /** Submits inputs that are each large enough to be sent in a batch of their own. */
  List<CompletableFuture<Outcome>> submitLargeInputs(Producer producer, int count) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      outcomes.add(submitInput(producer, createSubmission(0, PartitionSender.MAX_BATCH_BYTES)));
    }
    return outcomes;
  }

  Exchange<Request.Produce> takeBatch(Long... expectedPositions) {
    Exchange<Request.Produce> batch = cluster.takeRequest(Request.Produce.class);
    assertThat(batch.request().inputs())
        .extracting(Input::position)
        .containsExactly(expectedPositions);
    return batch;
  }

  List<Exchange<Request.Produce>> takeBatches() {
    return cluster.takeRequests(Request.Produce.class);
  }

  Outcome.Status getStatus(CompletableFuture<Outcome> outcome) {
    return cluster.getResult(outcome).status();
  }

  static InputResult createResult(long position, InputResult.Status status, String detail) {
    return new InputResult(position, status, detail.getBytes(UTF_8));
  }

  static Response.Produced createAcceptance(long position) {
    return new Response.Produced(List.of(createResult(position, InputResult.Status.ACCEPTED, "")));
  }
}
