package dev.dockslip.verification.simulation.application;

import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Context;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.TerminalException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** One run of a script against the handler API. */
final class ScriptRun {
  private final ScriptedApplication application;
  private final Context context;
  private final Command command;
  private final Script script;
  private final String previousHead;
  private final String version;
  private int callResultHash;

  ScriptRun(
      ScriptedApplication application,
      Context context,
      Command command,
      Script script,
      String previousHead,
      String version) {
    this.application = application;
    this.context = context;
    this.command = command;
    this.script = script;
    this.previousHead = previousHead;
    this.version = version;
  }

  /** Runs all steps, and returns their {@link InvocationReport#results}. */
  List<String> runSteps() {
    List<String> results = new ArrayList<>();
    for (Step step : script.steps()) {
      results.add(runStep(step, command.getStepId(results.size())));
    }
    return results;
  }

  private String runStep(Step step, String stepId) {
    return switch (step.kind()) {
      case SET_VALUE -> writePayload(step, stepId, getValue(step)::set);
      case READ_VALUE -> computeDigest(getValue(step).get());
      case CLEAR_VALUE -> runWithoutResult(getValue(step)::clear);
      case PUT_ENTRY -> writePayload(step, stepId, value -> getMap(step).put(step.name(), value));
      case READ_ENTRY -> computeDigest(getMap(step).get(step.name()));
      case REMOVE_ENTRY -> runWithoutResult(() -> getMap(step).remove(step.name()));
      case CLEAR_MAP -> runWithoutResult(getMap(step)::clear);
      case SCAN_MAP ->
          getMap(step).getEntries(step.name(), step.amount()).stream()
              .map(entry -> entry.getKey() + "=" + Payloads.computeDigest(entry.getValue()))
              .toList()
              .toString();
      case SET_TIMER -> {
        Duration delay = Duration.ofMillis(step.amount());
        context.timers().set(step.name(), delay, Command.CODEC, new Command(stepId, 0));
        yield readTimer(step.name());
      }
      case SET_UNIQUE_TIMER -> {
        Instant dueTime = context.now().plusMillis(step.amount());
        context.timers().set(stepId, dueTime);
        yield Long.toString(dueTime.toEpochMilli());
      }
      case READ_TIMER -> readTimer(step.name());
      case CANCEL_TIMER -> runWithoutResult(() -> context.timers().cancel(step.name()));
      case CALL -> callService(step, createRequest(stepId));
      case DIVERGENT_CALL ->
          callService(step, createRequest(stepId) + " run=" + application.countStepRun(stepId));
      case BOUNDED_CALL -> callWithMaxWait(step, stepId, createRequest(stepId));
      case CALL_ASYNC -> {
        String request = createRequest(stepId);
        String callId = context.callAsync(stepId, application.getService(step.scope()), request);
        yield request + InvocationReport.CALL_SEPARATOR + callId;
      }
      case SEND -> {
        Command message = new Command(stepId, context.random().nextLong());
        context.send(application.getKeyType(step.scope()), step.name(), message);
        yield Long.toString(message.nonce());
      }
      case EMIT ->
          writePayload(step, stepId, value -> context.emit(ScriptedApplication.NOTES, value));
      case PREVIEW ->
          writePayload(step, stepId, value -> context.preview(ScriptedApplication.NOTES, value));
      case REPLY -> writePayload(step, stepId, context::reply);
      case NEW_ID -> context.newId().toString();
      case DELETE_KEY -> runWithoutResult(context::deleteKey);
      case FAIL -> failFirstRuns(step, stepId, IllegalStateException::new);
      case FAIL_TERMINALLY -> failFirstRuns(step, stepId, TerminalException::new);
    };
  }

  /**
   * Returns a request that starts with {@code stepId} and a space, and depends on everything that a
   * replay must reproduce. A script that may be redriven omits the state and the version, which may
   * have changed.
   */
  private String createRequest(String stepId) {
    return stepId
        + " head="
        + (script.hasInjectedFailure() ? "" : previousHead + " version=" + version)
        + " now="
        + context.now().toEpochMilli()
        + " random="
        + context.random().nextInt()
        + " id="
        + context.newId().hashCode()
        + " results="
        + callResultHash;
  }

  private String callService(Step step, String request) {
    String response;
    try {
      response = context.call(step.name(), application.getService(step.scope()), request);
    } catch (CallRefusedException refusal) {
      if (step.amount() == 0) {
        throw new TerminalException(application.describeFailure("refused call"), refusal);
      }
      response = refusal.getBody();
    } catch (CallOutcomeUnknownException _) {
      response = ScriptedApplication.UNKNOWN_OUTCOME;
    }
    return recordResponse(step.name(), request, response);
  }

  private String callWithMaxWait(Step step, String stepId, String request) {
    String response;
    try {
      response =
          context.call(
              stepId,
              application.getService(step.scope()),
              request,
              Duration.ofMillis(step.amount()));
    } catch (CallRefusedException refusal) {
      response = refusal.getBody();
    } catch (CallOutcomeUnknownException _) {
      response = ScriptedApplication.UNKNOWN_OUTCOME;
    } catch (CallTimeoutException timeout) {
      response = InvocationReport.TIMEOUT_PREFIX + timeout.getCallId();
    }
    return recordResponse(stepId, request, response);
  }

  private String recordResponse(String callName, String request, String response) {
    if (command.abandonsCalls()) {
      context.abandonCall(callName);
    }
    callResultHash = 31 * callResultHash + response.hashCode();
    return request + InvocationReport.CALL_SEPARATOR + response;
  }

  /** Writes a value whose label tells this run from runs that started from other state. */
  private String writePayload(Step step, String stepId, Consumer<String> writer) {
    String value = Payloads.createValue(stepId + "~" + previousHead, step.amount());
    writer.accept(value);
    return Payloads.computeDigest(value);
  }

  private String failFirstRuns(
      Step step, String stepId, Function<String, RuntimeException> exceptionFactory) {
    if (application.countStepRun(stepId) <= step.amount()) {
      throw exceptionFactory.apply(application.describeFailure("step " + stepId));
    }
    return "";
  }

  private String readTimer(String name) {
    return context
        .timers()
        .getDueTime(name)
        .map(dueTime -> Long.toString(dueTime.toEpochMilli()))
        .orElse(InvocationReport.ABSENT);
  }

  private StoredValue<String> getValue(Step step) {
    return context.state(application.getValue(step.name()));
  }

  private StoredMap<String> getMap(Step step) {
    return context.state(application.getMap(step.scope()));
  }

  private static String computeDigest(Optional<String> value) {
    return value.map(Payloads::computeDigest).orElse(InvocationReport.ABSENT);
  }

  private static String runWithoutResult(Runnable action) {
    action.run();
    return "";
  }
}
