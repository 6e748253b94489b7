package dev.dockslip.verification.simulation.application;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.ValueState;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The key types, outputs and services of seeded runs, and the handler that runs scripts. */
public final class ScriptedApplication {
  /** The key type that pauses after repeated failures. */
  public static final String PAUSING_KEY_TYPE = "pausing";

  /** The key type that dead-letters after repeated failures. */
  public static final String DEAD_LETTERING_KEY_TYPE = "dead-lettering";

  /** The value state that holds the id of a key's latest invocation. */
  public static final String HEAD_NAME = "head";

  /** Starts the message of every deliberate exception. The simulation time of the run follows. */
  public static final String INJECTED_FAILURE = "injected failure at ";

  /** The subscription whose deliveries are taken as the committed history. */
  public static final String AUDIT_SUBSCRIPTION = "audit";

  /** The subscription of {@link #NOTES} whose consumers crash and compete. */
  public static final String SINK_SUBSCRIPTION = "sink";

  public static final String AT_MOST_ONCE_SERVICE = "texts";

  /** What a script reports as the result of a call with an unknown outcome. */
  public static final String UNKNOWN_OUTCOME = "unknown";

  public static final Output<InvocationReport> REPORTS =
      Output.of("reports", InvocationReport.class);
  public static final Output<String> NOTES = Output.of("notes", String.class);

  // One name is a prefix of the other, to expose row keys that are not prefix-free.
  public static final List<String> MAP_NAMES = List.of("map", "map2");
  public static final List<String> SERVICE_NAMES =
      List.of("payments", "docks", AT_MOST_ONCE_SERVICE);
  static final List<String> VALUE_NAMES = List.of("v", "v1", "v2");

  /** Learns of every handler run, whether or not it commits. */
  @FunctionalInterface
  public interface RunListener {
    void onRun(KeyId key, Context context, InvocationReport.Trigger trigger, Command command);
  }

  private final Simulator simulator;
  private final ScriptGenerator scripts;
  private final RunListener runListener;
  private final Map<String, KeyType<Command>> keyTypes = new TreeMap<>();
  private final Map<String, Service<String, String>> services = new TreeMap<>();
  private final Map<String, ValueState<String>> values = new TreeMap<>();
  private final Map<String, MapState<String>> maps = new TreeMap<>();

  /** Stands for conditions outside the cluster, such as a defect that is fixed later. */
  private final Map<String, Integer> stepRunCounts = new HashMap<>();

  public ScriptedApplication(
      Simulator simulator, ScriptGenerator scripts, RunListener runListener) {
    this.simulator = simulator;
    this.scripts = scripts;
    this.runListener = runListener;
    Codec<Command> eventCodec = Codec.of(Command.CODEC::encode, this::decodeEvent);
    for (String name : List.of(PAUSING_KEY_TYPE, DEAD_LETTERING_KEY_TYPE)) {
      keyTypes.put(name, new KeyType<>(name, eventCodec));
    }
    SERVICE_NAMES.forEach(name -> services.put(name, Service.of(name, String.class)));
    VALUE_NAMES.forEach(name -> values.put(name, ValueState.of(name, String.class)));
    values.put(HEAD_NAME, ValueState.of(HEAD_NAME, String.class));
    MAP_NAMES.forEach(name -> maps.put(name, MapState.of(name, String.class)));
  }

  /** Returns {@code keyCount} keys. Pairs of them differ only in their type. */
  public static List<KeyId> createKeys(int keyCount) {
    List<KeyId> keys = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      keys.add(
          new KeyId(index % 2 == 0 ? PAUSING_KEY_TYPE : DEAD_LETTERING_KEY_TYPE, "k" + index / 2));
    }
    return List.copyOf(keys);
  }

  public Application createApplication(ServicePolicy servicePolicy, String version) {
    Application.Builder builder =
        Application.builder()
            .addKeyType(getKeyType(PAUSING_KEY_TYPE), new Handler(PAUSING_KEY_TYPE, version))
            .addKeyType(
                getKeyType(DEAD_LETTERING_KEY_TYPE), new Handler(DEAD_LETTERING_KEY_TYPE, version))
            .addOutput(REPORTS, AUDIT_SUBSCRIPTION)
            .addOutput(NOTES, AUDIT_SUBSCRIPTION, SINK_SUBSCRIPTION)
            .addOutput(Output.DEAD_LETTERS, AUDIT_SUBSCRIPTION);
    // The simulated transport answers by service name, and never resolves this URI.
    URI unusedUri = URI.create("http://service.invalid/");
    services
        .values()
        .forEach(
            service ->
                builder.addService(
                    service,
                    unusedUri,
                    service.name().equals(AT_MOST_ONCE_SERVICE)
                        ? servicePolicy.withAtMostOnceDelivery()
                        : servicePolicy));
    return builder.build();
  }

  public KeyType<Command> getKeyType(String name) {
    return requireNonNull(keyTypes.get(name));
  }

  public MapState<String> getMap(String name) {
    return requireNonNull(maps.get(name));
  }

  ValueState<String> getValue(String name) {
    return requireNonNull(values.get(name));
  }

  Service<String, String> getService(String name) {
    return requireNonNull(services.get(name));
  }

  /** Returns how many runs, including this one, have reached the step with {@code stepId}. */
  int countStepRun(String stepId) {
    return stepRunCounts.merge(stepId, 1, Integer::sum);
  }

  /** Returns the message of a deliberate exception that has {@code cause}. */
  String describeFailure(String cause) {
    return INJECTED_FAILURE + simulator.getNowNanos() + ": " + cause;
  }

  private Command decodeEvent(byte[] bytes) {
    Command command = Command.CODEC.decode(bytes);
    if (!scripts.getScript(command.id()).isDecodable()) {
      throw new IllegalArgumentException(describeFailure("undecodable command " + command.id()));
    }
    return command;
  }

  private final class Handler implements KeyedHandler<Command> {
    private final String keyType;
    private final String version;

    Handler(String keyType, String version) {
      this.keyType = keyType;
      this.version = version;
    }

    @Override
    public void onEvent(Context context, Command command) {
      runScript(context, InvocationReport.Trigger.EVENT, "", 0, command);
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      Command command =
          timer.payload().length == 0
              ? new Command(timer.name(), 0)
              : timer.decodePayload(Command.CODEC);
      String detail = timer.name() + "@" + timer.dueTime().toEpochMilli();
      runScript(
          context,
          InvocationReport.Trigger.TIMER,
          detail,
          timer.inputWatermark().toEpochMilli(),
          command);
    }

    @Override
    public void onCallResult(Context context, CallResult result) {
      String detail =
          result.callId()
              + InvocationReport.CALL_SEPARATOR
              + (result.isOutcomeUnknown() ? UNKNOWN_OUTCOME : new String(result.body(), UTF_8));
      Command command = new Command(result.name(), 0);
      if (command.abandonsCalls()) {
        context.abandonCall(result.name());
      }
      runScript(context, InvocationReport.Trigger.CALL_RESULT, detail, 0, command);
    }

    @Override
    public FailurePolicy getFailurePolicy() {
      return new FailurePolicy(
          3,
          Duration.ofMillis(40),
          keyType.equals(PAUSING_KEY_TYPE)
              ? FailurePolicy.Action.PAUSE_KEY
              : FailurePolicy.Action.DEAD_LETTER);
    }

    private void runScript(
        Context context,
        InvocationReport.Trigger trigger,
        String triggerDetail,
        long inputWatermarkMillis,
        Command command) {
      runListener.onRun(new KeyId(keyType, context.key()), context, trigger, command);
      Script script = scripts.getScript(command.id());
      StoredValue<String> head = context.state(getValue(HEAD_NAME));
      String previousHead = head.orElse(InvocationReport.ABSENT);
      List<String> results =
          new ScriptRun(ScriptedApplication.this, context, command, script, previousHead, version)
              .runSteps();
      if (!script.endsWithDeletion()) {
        context.state(getValue(HEAD_NAME)).set(command.id());
      }
      context.emit(
          REPORTS,
          new InvocationReport(
              trigger,
              triggerDetail,
              inputWatermarkMillis,
              command,
              context.invocationId(),
              context.now().toEpochMilli(),
              previousHead,
              simulator.getNowNanos(),
              results));
    }
  }
}
