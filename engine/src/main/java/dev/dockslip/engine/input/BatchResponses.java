package dev.dockslip.engine.input;

import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderHost;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the responses to a log entry's batches, so that they share one commit action, one update
 * of the memory account and one task of the event loop.
 */
final class BatchResponses {
  private record Answer(Caller caller, Response response, long arrivalNanos, long pacingNanos) {}

  private final LeaderContext context;
  private List<Answer> answers = new ArrayList<>();

  BatchResponses(LeaderContext context) {
    this.context = context;
  }

  void addResponse(Caller caller, Response response, long arrivalNanos, long pacingNanos) {
    answers.add(new Answer(caller, response, arrivalNanos, pacingNanos));
  }

  /** Attaches the collected responses to the open entry, and charges their memory. */
  void flush() {
    if (answers.isEmpty()) {
      return;
    }
    List<Caller> callers = new ArrayList<>(answers.size());
    List<Response> responses = new ArrayList<>(answers.size());
    long[] arrivalTimesNanos = new long[answers.size()];
    long[] pacingDelaysNanos = new long[answers.size()];
    for (Answer answer : answers) {
      pacingDelaysNanos[callers.size()] = answer.pacingNanos();
      arrivalTimesNanos[callers.size()] = answer.arrivalNanos();
      callers.add(answer.caller());
      responses.add(answer.response());
    }
    answers = new ArrayList<>();
    LeaderHost host = context.host();
    Runnable sendAction = host.prepareBatchResponses(callers, responses);
    context
        .journal()
        .afterCommit(
            () -> {
              long nowNanos = host.getNanoTime();
              for (int index = 0; index < arrivalTimesNanos.length; index++) {
                host.recordCommitLatency(
                    nowNanos - arrivalTimesNanos[index], pacingDelaysNanos[index]);
              }
              sendAction.run();
            });
  }
}
