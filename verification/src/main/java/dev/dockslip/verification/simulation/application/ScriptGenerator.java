package dev.dockslip.verification.simulation.application;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Derives each input's script from its id, with a mix of steps that is drawn once per run. */
public final class ScriptGenerator {
  /** The delay of timers that outlast every run. */
  private static final int DISTANT_DELAY_MILLIS = 7_200_000;

  /** The upper bound of the delay of all other timers. */
  public static final int MAX_NEAR_DELAY_MILLIS = 4_000;

  /** Inputs with this many ancestors cause no further inputs, so that every run ends. */
  private static final int MAX_DEPTH = 3;

  private static final int MAX_STEP_COUNT = 6;

  /** Above the size at which a producer sends a second batch without waiting for the first. */
  private static final int LARGE_EVENT_BYTES = 66_000;

  private static final int MAX_BURST_STEP_COUNT = 120;
  private static final int MAX_LARGE_VALUE_BYTES = 40_000;

  /** The last two have opposite orders in UTF-8 and in UTF-16. */
  private static final List<String> ENTRY_KEYS =
      List.of("a", "ab", "b", "c", "d", "e", "\u00e9", "\uff5e", "\ud83d\ude9a");

  private static final List<String> TIMER_NAMES = List.of("t", "t1", "t2", "t3");

  private final long seed;
  private final List<KeyId> keys;
  private final List<Step.Kind> weightedKinds = new ArrayList<>();
  private final double burstProbability;
  private final double largeValueProbability;
  private final double undecodableProbability;
  private final boolean hasLargeEvents;
  private final Map<String, Script> scripts = new HashMap<>();

  /** Creates a generator whose scripts send messages to {@code keys}. */
  public ScriptGenerator(RandomGenerator random, List<KeyId> keys, boolean hasLargeSteps) {
    this.seed = random.nextLong();
    this.keys = keys;
    for (Step.Kind kind : Step.Kind.values()) {
      int factor = kind == Step.Kind.READ_VALUE ? 1 : random.nextInt(4);
      weightedKinds.addAll(Collections.nCopies(factor * getBaseWeight(kind), kind));
    }
    burstProbability = hasLargeSteps && random.nextInt(6) > 0 ? 0.006 : 0;
    largeValueProbability = hasLargeSteps && random.nextInt(6) > 0 ? 0.05 : 0;
    undecodableProbability = random.nextBoolean() ? 0.01 : 0;
    hasLargeEvents = hasLargeSteps && random.nextInt(5) < 2;
  }

  /** Encodes an event. In some runs, a tenth of the events are padded to a large size. */
  public byte[] encodeEvent(Command command) {
    byte[] bytes = Command.CODEC.encode(command);
    if (!hasLargeEvents || command.id().hashCode() % 10 != 0) {
      return bytes;
    }
    byte[] padded = Arrays.copyOf(bytes, LARGE_EVENT_BYTES);
    Arrays.fill(padded, bytes.length, padded.length, (byte) ' ');
    return padded;
  }

  public Script getScript(String commandId) {
    return scripts.computeIfAbsent(commandId, this::generateScript);
  }

  private static int getBaseWeight(Step.Kind kind) {
    return switch (kind) {
      case DIVERGENT_CALL -> 1;
      case FAIL, FAIL_TERMINALLY -> 3;
      case DELETE_KEY, CLEAR_MAP, BOUNDED_CALL, PREVIEW -> 6;
      case CLEAR_VALUE, SET_UNIQUE_TIMER, CANCEL_TIMER, CALL_ASYNC, NEW_ID, REMOVE_ENTRY -> 12;
      case CALL, READ_TIMER, SEND, REPLY, SCAN_MAP, READ_ENTRY -> 20;
      case SET_VALUE, READ_VALUE, PUT_ENTRY, SET_TIMER, EMIT -> 30;
    };
  }

  private static boolean causesInput(Step.Kind kind) {
    return switch (kind) {
      case SET_TIMER, SET_UNIQUE_TIMER, BOUNDED_CALL, CALL_ASYNC, SEND -> true;
      default -> false;
    };
  }

  private Script generateScript(String commandId) {
    var random = new SplittableRandom(seed + commandId.hashCode());
    long depth = commandId.chars().filter(character -> character == '/').count();
    List<Step> steps = new ArrayList<>();
    if (depth == 0 && random.nextDouble() < burstProbability) {
      Step.Kind kind = random.nextBoolean() ? Step.Kind.SET_UNIQUE_TIMER : drawKind(random);
      int maxStepCount = causesInput(kind) ? MAX_BURST_STEP_COUNT : 2 * MAX_STEP_COUNT;
      for (int count = random.nextInt(maxStepCount); count > 0; count--) {
        steps.add(generateStep(kind, random));
      }
    }
    for (int count = random.nextInt(MAX_STEP_COUNT + 1); count > 0; count--) {
      Step.Kind kind = drawKind(random);
      if (!causesInput(kind) || random.nextInt(MAX_DEPTH) >= depth) {
        steps.add(generateStep(kind, random));
      }
    }
    return new Script(random.nextDouble() >= undecodableProbability, List.copyOf(steps));
  }

  private Step generateStep(Step.Kind kind, RandomGenerator random) {
    return switch (kind) {
      case SET_VALUE, READ_VALUE, CLEAR_VALUE ->
          new Step(
              kind, "", drawElement(ScriptedApplication.VALUE_NAMES, random), drawSize(random));
      case PUT_ENTRY, READ_ENTRY, REMOVE_ENTRY, CLEAR_MAP, SCAN_MAP ->
          new Step(
              kind,
              drawElement(ScriptedApplication.MAP_NAMES, random),
              drawElement(ENTRY_KEYS, random),
              kind == Step.Kind.SCAN_MAP ? random.nextInt(1, ENTRY_KEYS.size()) : drawSize(random));
      case SET_TIMER, READ_TIMER, CANCEL_TIMER ->
          new Step(kind, "", drawElement(TIMER_NAMES, random), drawDelayMillis(random));
      case SET_UNIQUE_TIMER -> new Step(kind, "", "", drawDelayMillis(random) - 100);
      case CALL, DIVERGENT_CALL, CALL_ASYNC ->
          new Step(
              kind,
              drawElement(ScriptedApplication.SERVICE_NAMES, random),
              "call-" + random.nextInt(2),
              random.nextInt(4));
      case BOUNDED_CALL ->
          new Step(
              kind,
              drawElement(ScriptedApplication.SERVICE_NAMES, random),
              "",
              1 << random.nextInt(11));
      case SEND -> {
        KeyId target = drawSkewedKey(random);
        yield new Step(kind, target.keyType(), target.key(), 0);
      }
      case EMIT, PREVIEW, REPLY -> new Step(kind, "", "", drawSize(random));
      case NEW_ID, DELETE_KEY -> new Step(kind, "", "", 0);
      case FAIL, FAIL_TERMINALLY -> new Step(kind, "", "", random.nextInt(1, 6));
    };
  }

  /** Returns a key, with the first ones much more likely than the last. */
  public KeyId drawSkewedKey(RandomGenerator random) {
    return keys.get(random.nextInt(1 + random.nextInt(keys.size())));
  }

  private Step.Kind drawKind(RandomGenerator random) {
    return drawElement(weightedKinds, random);
  }

  private int drawSize(RandomGenerator random) {
    return random.nextInt(random.nextDouble() < largeValueProbability ? MAX_LARGE_VALUE_BYTES : 80);
  }

  private static int drawDelayMillis(RandomGenerator random) {
    return switch (random.nextInt(8)) {
      case 0 -> DISTANT_DELAY_MILLIS;
      case 1 -> 0;
      case 2, 3 -> 500 * random.nextInt(4);
      default -> random.nextInt(MAX_NEAR_DELAY_MILLIS);
    };
  }

  private static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
