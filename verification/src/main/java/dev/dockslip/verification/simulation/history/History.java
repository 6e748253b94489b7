package dev.dockslip.verification.simulation.history;

import dev.dockslip.api.DeadLetter;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.KeyId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The observations of one run, each list in order of time. The workload appends to them. */
public final class History {
  /** An emit that a consumer received. */
  public record Delivery<T>(
      KeyId key, long invocationId, T value, long timeNanos, @Nullable TraceContext traceContext) {
    public Delivery(KeyId key, long invocationId, T value, long timeNanos) {
      this(key, invocationId, value, timeNanos, null);
    }
  }

  /**
   * A run of a handler, which may never have committed, in the process with id {@code process}.
   *
   * @param invocationTimeNanos the time that the handler saw, which is a lower bound
   * @param term changes with each election in the key's partition
   */
  public record HandlerStart(
      KeyId key,
      long invocationId,
      InvocationReport.Trigger trigger,
      Command command,
      int process,
      long timeNanos,
      long invocationTimeNanos,
      long term) {}

  /** A request that a node sent to a service, whether or not it arrived. */
  public record CallAttempt(String service, String callId, String request, long timeNanos) {
    private static final int REFUSAL_INTERVAL = 12;

    /** Returns whether the service answers every attempt of this call with a refusal. */
    public boolean isRefused() {
      return getStepId().hashCode() % REFUSAL_INTERVAL == 0;
    }

    /** Returns the id of the step that made the call. */
    public String getStepId() {
      return request.substring(0, request.indexOf(' '));
    }

    /** Returns the id of the command whose script made the call. */
    public String getCommandId() {
      return getStepId().substring(0, getStepId().lastIndexOf('/'));
    }
  }

  /** A result that a service or an operator gave to a call. */
  public record CallAnswer(String callId, String body) {}

  /**
   * A completed read.
   *
   * @param mapName the map that was read, or empty for the key's values and timers
   * @param content as {@link StateFormat} renders it
   */
  public record Read(KeyId key, String mapName, String content, long startNanos, long endNanos) {}

  /** A record of a journal page that a client has read. */
  public record JournalRead(KeyId key, JournalRecord record) {}

  /** An operator's command, whether or not it took effect. {@code action} is in upper case. */
  public record OperatorCommand(KeyId key, String action, long invocationId, long timeNanos) {
    public boolean isAbout(String action, KeyId key, long invocationId) {
      return this.invocationId == invocationId
          && this.action.equals(action)
          && this.key.equals(key);
    }
  }

  /** A run that lasted longer than the handler timeout, and that its leader abandoned. */
  public record HandlerTimeout(KeyId key, long invocationId, long timeNanos) {}

  /** A paused key, as an operator saw it. */
  public record Pause(KeyId key, long invocationId, String error, long timeNanos) {}

  public final List<SubmittedEvent> submissions = new ArrayList<>();

  /** For each event of a producer, the stalls of that instance in the event's partition. */
  public final Map<SubmittedEvent, Stalls> stalls = new HashMap<>();

  public final List<HandlerStart> handlerStarts = new ArrayList<>();
  public final List<HandlerTimeout> handlerTimeouts = new ArrayList<>();
  public final List<Delivery<InvocationReport>> reports = new ArrayList<>();
  public final List<Delivery<DeadLetter>> deadLetters = new ArrayList<>();

  /** The digests of the notes that took effect downstream, by subscription. */
  public final Map<String, List<Delivery<String>>> notes = new TreeMap<>();

  public final List<CallAttempt> callAttempts = new ArrayList<>();
  public final Set<CallAttempt> throttledAttempts = new HashSet<>();

  /** The attempts that the service has left unanswered, or answered with a server error. */
  public final Set<CallAttempt> failedAttempts = new HashSet<>();

  public final Set<CallAnswer> callAnswers = new HashSet<>();

  /** By call id, when an operator first requested its stop. */
  public final Map<String, Long> stopRequestNanos = new HashMap<>();

  /** By call id, when an operator's stop or resolution was first confirmed. */
  public final Map<String, Long> resolutionNanos = new HashMap<>();

  public final List<Read> reads = new ArrayList<>();
  public final List<JournalRead> journalReads = new ArrayList<>();
  public final List<OperatorCommand> operatorCommands = new ArrayList<>();

  /** When each command's success was confirmed, after which it has no further effect. */
  public final Map<OperatorCommand, Long> commandEndNanos = new HashMap<>();

  public final List<Pause> pauses = new ArrayList<>();

  /** From this time on, every partition knows that the cluster has messages between keys. */
  public long messagesExpectedNanos = Long.MAX_VALUE;

  /** The failures of client operations that no fault explains. */
  public final List<String> clientErrors = new ArrayList<>();

  /**
   * Returns a trace context that names the next of the {@link #submissions}. It tells which of
   * several equal submissions has run, without making them differ.
   */
  public TraceContext createSubmissionContext() {
    return new TraceContext("00-%032x-%016x-00".formatted(1, submissions.size() + 1), "");
  }

  /** Returns the submission that a result of {@link #createSubmissionContext} names. */
  public SubmittedEvent getSubmission(TraceContext context) {
    return submissions.get(HexFormat.fromHexDigits(context.extractSpanId(), 8, 16) - 1);
  }
}
