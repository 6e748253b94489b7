package dev.dockslip.verification.chaos.restore;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/**
 * An event is its position in one source, and its key follows from that. A key's state is a count
 * and a checksum, so the counts of all keys determine what every other value must be.
 */
public final class TallyApplication implements ApplicationProvider, KeyedHandler<Long> {
  /**
   * What a key has applied.
   *
   * @param eventChecksum depends on the order of the events
   * @param messageChecksum does not depend on the order of the messages
   */
  public record Tally(long eventCount, long eventChecksum, long messageChecksum, long timerCount) {
    static final Tally EMPTY = new Tally(0, 0, 0, 0);

    Tally addEvent(long position) {
      return new Tally(eventCount + 1, 31 * eventChecksum + position, messageChecksum, timerCount);
    }

    Tally addMessage(long position) {
      return new Tally(
          eventCount, eventChecksum, messageChecksum + position * position, timerCount);
    }

    Tally addTimer() {
      return new Tally(eventCount, eventChecksum, messageChecksum, timerCount + 1);
    }
  }

  /** What an event does besides being counted. */
  enum Effect {
    NONE,
    MESSAGE,
    MESSAGE_FROM_TIMER,
    /** The receiver of the message places a hold. */
    MESSAGE_WITH_HOLD,
    TEXT
  }

  static final String SERVICES_URL_PROPERTY = "services.url";
  static final String KEY_COUNT_PROPERTY = "key.count";

  /** A message is the negated position of its event. */
  static final KeyType<Long> TALLIES = KeyType.of("tally", Long.class);

  static final ValueState<Tally> TALLY = ValueState.of("tally", Tally.class);
  static final Service<String, String> HOLDS = new Service<>("holds", Codec.utf8(), Codec.utf8());
  static final Service<String, String> TEXTS = new Service<>("texts", Codec.utf8(), Codec.utf8());

  /** A prime, so that every key has events of every effect. */
  private static final int EFFECT_PERIOD = 211;

  private int keyCount;

  static Effect getEffect(long position) {
    int phase = (int) (position % EFFECT_PERIOD);
    return switch (phase) {
      case 1 -> Effect.MESSAGE_WITH_HOLD;
      case 2 -> Effect.TEXT;
      case 3, 4, 5, 6 -> Effect.MESSAGE_FROM_TIMER;
      default -> phase % 8 == 0 ? Effect.MESSAGE : Effect.NONE;
    };
  }

  static int getKeyIndex(long position, int keyCount) {
    return (int) ((position - 1) % keyCount);
  }

  static int getReceiverIndex(long position, int keyCount) {
    return new SplittableRandom(position).nextInt(keyCount);
  }

  @Override
  public Application createApplication(Map<String, String> properties) {
    keyCount = Integer.parseInt(requireNonNull(properties.get(KEY_COUNT_PROPERTY)));
    URI services = URI.create(requireNonNull(properties.get(SERVICES_URL_PROPERTY)));
    return Application.builder()
        .addKeyType(TALLIES, this)
        .addService(
            HOLDS, services.resolve(HOLDS.name()), ServicePolicy.DEFAULT.withArchivedIntents())
        .addService(TEXTS, services.resolve(TEXTS.name()))
        .build();
  }

  @Override
  public void onEvent(Context context, Long event) {
    long position = Math.abs(event);
    String name = Long.toString(position);
    if (event < 0) {
      updateTally(context, tally -> tally.addMessage(position));
      if (getEffect(position) == Effect.MESSAGE_WITH_HOLD) {
        context.callAsync("hold", HOLDS, name);
      }
      return;
    }
    updateTally(context, tally -> tally.addEvent(position));
    switch (getEffect(position)) {
      case NONE -> {}
      case MESSAGE, MESSAGE_WITH_HOLD -> sendMessage(context, position);
      case MESSAGE_FROM_TIMER -> context.timers().set(name, Duration.ofMillis(500));
      case TEXT -> context.callAsync("text", TEXTS, name);
    }
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    updateTally(context, Tally::addTimer);
    sendMessage(context, Long.parseLong(timer.name()));
  }

  @Override
  public void onCallResult(Context context, CallResult result) {}

  private static void updateTally(Context context, UnaryOperator<Tally> update) {
    context.state(TALLY).set(update.apply(context.state(TALLY).orElse(Tally.EMPTY)));
  }

  private void sendMessage(Context context, long position) {
    context.send(TALLIES, Integer.toString(getReceiverIndex(position, keyCount)), -position);
  }
}
