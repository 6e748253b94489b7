package history;

import dev.dockslip.api.*;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.*;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/** The application under test: key type "item" for the fault run, and "probe" for the directed cases. */
public final class TestApplication implements ApplicationProvider {
  enum Operation {
    UPDATE, SET_TIMER, CANCEL_TIMER, PUT_ENTRY, REMOVE_ENTRY, CLEAR_MAP, CALL, CALL_ASYNC, CALL_BOUNDED, CALL_ONCE, CALL_LIMITED,
    SEND, FAIL, DELETE, SLEEP, TIMER_FIRED, MESSAGE, CALL_RESULT
  }

  static final Operation[] OPERATIONS = Operation.values();
  static final int TIMER_NAME_COUNT = 12, RATE_LIMIT = 100;
  static final long NO_RESULT = -1;
  static final Codec<long[]> LONGS = Codec.of(TestApplication::encodeLongs, TestApplication::decodeLongs);
  /** Event: operation, input id, two arguments, padding. */
  static final KeyType<long[]> ITEMS = new KeyType<>("item", LONGS);
  /** Event: commands of {@link ProbeHandler}, separated by semicolons. */
  static final KeyType<String> PROBES = new KeyType<>("probe", Codec.utf8());
  static final ValueState<String> STATE = new ValueState<>("state", Codec.utf8());
  static final Attribute<Long> BUCKET = Attribute.ofInteger("bucket");
  static final Attribute<String> LABEL = Attribute.ofText("label");
  static final MapState<long[]> ENTRIES = new MapState<>("entries", LONGS);
  /** Operation, input id, previous hash, time, map digest, timer digest, two details, input watermark. */
  static final Output<long[]> RECEIPTS = new Output<>("receipts", LONGS);
  static final Output<String> PROBE_EVENTS = new Output<>("probe-events", Codec.utf8());
  static final Service<long[], long[]> SERVICE = new Service<>("plain", LONGS, LONGS);
  static final Service<long[], long[]> ONCE_SERVICE = new Service<>("once", LONGS, LONGS);
  static final Service<long[], long[]> LIMITED_SERVICE = new Service<>("limited", LONGS, LONGS);

  @Override
  public Application createApplication(Map<String, String> properties) {
    String url = properties.get("url");
    ServicePolicy policy = ServicePolicy.DEFAULT;
    if (properties.containsKey("window")) policy = policy.withIdempotencyWindow(Duration.parse(properties.get("window")));
    return Application.builder()
        .addKeyType(ITEMS, new ItemHandler())
        .addKeyType(PROBES, new ProbeHandler())
        .addOutput(RECEIPTS, "checker", "plain", "http")
        .addOutput(PROBE_EVENTS, "checker")
        .addService(SERVICE, URI.create(url + "/plain"), policy)
        .addService(ONCE_SERVICE, URI.create(url + "/once"), policy.withAtMostOnceDelivery())
        .addService(LIMITED_SERVICE, URI.create(url + "/limited"), policy.withMaxRatePerSecond(RATE_LIMIT))
        .build();
  }

  static byte[] encodeLongs(long[] values) {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Long.BYTES);
    buffer.asLongBuffer().put(values);
    return buffer.array();
  }

  static long[] decodeLongs(byte[] bytes) {
    long[] values = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(values);
    return values;
  }

  static long computeHash(long previousHash, long first, long second) {
    long hash = (previousHash * 31 + first + 1) * 0x9E3779B97F4A7C15L + second;
    return (hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L;
  }

  static final class ItemHandler implements KeyedHandler<long[]> {
    @Override
    public List<Attribute<?>> getAttributes() { return List.of(BUCKET, LABEL); }

    @Override
    public void onEvent(Context context, long[] event) {
      Operation operation = OPERATIONS[(int) event[0]];
      long inputId = event[1], detail = 0, secondDetail = 0, previousHash = readHash(context);
      String name = Long.toString(event[2]);
      switch (operation) {
        case SET_TIMER -> {
          context.timers().set(name, Duration.ofMillis(event[3]), LONGS, Arrays.copyOf(new long[] {inputId}, inputId % 7 == 0 ? 200 : 1));
          detail = context.timers().getDueTime(name).orElseThrow().toEpochMilli();
        }
        case CANCEL_TIMER -> context.timers().cancel(name);
        case PUT_ENTRY -> context.state(ENTRIES).put(name, Arrays.copyOf(new long[] {inputId}, (int) event[3]));
        case REMOVE_ENTRY -> context.state(ENTRIES).remove(name);
        case CLEAR_MAP -> context.state(ENTRIES).clear();
        case CALL -> {
          detail = context.call("call", SERVICE, createRequest(context, inputId, 0))[0];
          secondDetail = context.call("call", SERVICE, createRequest(context, inputId, detail))[0];
        }
        case CALL_ASYNC -> secondDetail = context.callAsync("call", SERVICE, createRequest(context, inputId, 0)).hashCode();
        case CALL_LIMITED -> secondDetail = context.callAsync("call", LIMITED_SERVICE, createRequest(context, inputId, 0)).hashCode();
        case CALL_BOUNDED -> {
          try {
            detail = context.call("call", SERVICE, createRequest(context, inputId, 0), Duration.ofMillis(event[3]))[0];
          } catch (CallTimeoutException exception) {
            detail = NO_RESULT;
            secondDetail = exception.getCallId().hashCode();
          }
        }
        case CALL_ONCE -> {
          try {
            detail = context.call("call", ONCE_SERVICE, createRequest(context, inputId, 0))[0];
          } catch (CallOutcomeUnknownException exception) {
            detail = NO_RESULT;
          }
        }
        case SEND -> context.send(ITEMS, name, new long[] {Operation.MESSAGE.ordinal(), inputId, context.invocationId(), 0});
        case MESSAGE -> detail = event[2];
        case DELETE -> context.deleteKey();
        case UPDATE -> {
          for (long endNanos = System.nanoTime() + 1_000_000; event[3] == -1 && System.nanoTime() < endNanos; ) Thread.onSpinWait();
        }
        case SLEEP -> LockSupport.parkNanos(event[3] * 1_000_000);
        default -> {}
      }
      recordInvocation(context, operation, inputId, previousHash, detail, secondDetail, 0);
      if (operation == Operation.FAIL) {
        context.timers().set("0", Duration.ZERO, LONGS, new long[] {inputId});
        context.state(ENTRIES).put("0", new long[] {inputId});
        context.callAsync("call", SERVICE, createRequest(context, inputId, 0));
        context.send(ITEMS, "1", new long[] {Operation.MESSAGE.ordinal(), inputId, 0, 0});
        throw new TerminalException("input " + inputId + " has operation FAIL");
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      recordInvocation(context, Operation.TIMER_FIRED, timer.decodePayload(LONGS)[0], readHash(context), timer.dueTime().toEpochMilli(), System.currentTimeMillis(),
          timer.inputWatermark().toEpochMilli());
    }

    @Override
    public void onCallResult(Context context, CallResult result) {
      long[] response = result.decodeResponse(SERVICE);
      recordInvocation(context, Operation.CALL_RESULT, response[1], readHash(context), response[0], result.callId().hashCode(), 0);
    }

    private static long readHash(Context context) { return Long.parseLong(context.state(STATE).orElse("0")); }

    private static long[] createRequest(Context context, long inputId, long previousToken) {
      return new long[] {inputId, previousToken, readHash(context), context.now().toEpochMilli(), context.random().nextLong(), context.newId().getLeastSignificantBits()};
    }

    private static void recordInvocation(Context context, Operation operation, long inputId, long previousHash, long detail, long secondDetail, long watermark) {
      long hash = computeHash(previousHash, operation.ordinal(), inputId), mapDigest = 0, timerDigest = 0;
      if (operation != Operation.DELETE) context.state(STATE).set(Long.toString(hash));
      if (operation != Operation.DELETE && inputId % 3 == 0) {
        context.attribute(BUCKET).set(hash % 8);
        context.attribute(LABEL).set("label-" + inputId % 5 + "x".repeat(inputId % 2 == 0 ? 0 : 500));
      } else if (inputId % 11 == 0) {
        context.attribute(BUCKET).clear();
      }
      if (inputId % 4 == 0) {
        for (var entry : context.state(ENTRIES).getEntries("", 1000)) mapDigest = computeHash(mapDigest, Long.parseLong(entry.getKey()), entry.getValue()[0]);
        for (int index = 0; index < TIMER_NAME_COUNT; index++) {
          timerDigest = computeHash(timerDigest, index, context.timers().getDueTime("" + index).map(Instant::toEpochMilli).orElse(0L));
        }
      }
      context.emit(RECEIPTS, new long[] {operation.ordinal(), inputId, previousHash, context.now().toEpochMilli(), mapDigest, timerDigest, detail, secondDetail, watermark});
      context.reply(LONGS, new long[] {hash});
    }
  }

  static final class ProbeHandler implements KeyedHandler<String> {
    @Override
    public List<Attribute<?>> getAttributes() { return List.of(BUCKET); }

    @Override
    public void onEvent(Context context, String event) {
      for (String command : event.split(";")) {
        String[] words = command.split(" ", 3);
        switch (words[0]) {
          case "increment" -> {
            String count = Long.toString(Long.parseLong(context.state(STATE).orElse("0")) + 1);
            context.state(STATE).set(count);
            context.attribute(BUCKET).set((long) context.key().hashCode() % 50);
            context.reply(Codec.utf8(), count);
          }
          case "set-timer" -> context.timers().set("check-in", Instant.ofEpochMilli(Long.parseLong(words[1])));
          case "set-timer-after" -> {
            context.timers().set("check-in", Duration.ofMillis(Long.parseLong(words[1])));
            context.reply(Codec.utf8(), "" + context.timers().getDueTime("check-in").orElseThrow().toEpochMilli());
          }
          case "cancel-timer" -> {
            context.reply(Codec.utf8(), context.timers().getDueTime("check-in").isPresent() ? "cancelled" : "fired");
            context.timers().cancel("check-in");
          }
          case "call" -> context.call("call", SERVICE, new long[] {Long.parseLong(words[1])});
          case "call-async" -> context.callAsync("call", SERVICE, new long[] {Long.parseLong(words[1])});
          case "call-limited" -> context.call("call", LIMITED_SERVICE, new long[] {Long.parseLong(words[1])});
          case "send" -> context.send(PROBES, words[1], words[2]);
          case "emit" -> context.emit(PROBE_EVENTS, words[1]);
          case "store" -> context.state(ENTRIES).put(words[1], context.random().longs(Integer.parseInt(words[2]) / Long.BYTES).toArray());
          case "sleep" -> LockSupport.parkNanos(Long.parseLong(words[1]) * 1_000_000);
          case "compute" -> {
            long endNanos = System.nanoTime() + Long.parseLong(words[1]) * 1000;
            while (System.nanoTime() < endNanos) Thread.onSpinWait();
          }
          default -> throw new TerminalException("unknown command '" + words[0] + "'");
        }
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      context.emit(PROBE_EVENTS, "fired " + (context.now().toEpochMilli() - timer.dueTime().toEpochMilli()));
    }
  }
}
