package dev.dockslip.verification.chaos.load;

import static dev.dockslip.examples.freight.mock.ServiceName.PAYMENTS;

import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.history.Interval;
import java.time.Duration;

/** The mixes that several scenarios share. */
public final class EventMixes {
  private static final int ENTRY_COUNT = 8;
  private static final int MESSAGE_FAN_OUT = 3;

  /** One event in this many goes to the first {@link #BUSY_KEY_COUNT} keys. */
  private static final int BUSY_KEY_INTERVAL = 10;

  private static final int BUSY_KEY_COUNT = 500;

  private EventMixes() {}

  /**
   * Returns a mix of every operation on {@code keys}. A tenth of the events goes to a few keys, so
   * that inputs queue behind calls, and timers are replaced and cancelled.
   */
  public static EventMix createStandard(int[] keys, Duration maxTimerDelay) {
    return (inputId, _, random) -> {
      int keyCount =
          random.nextInt(BUSY_KEY_INTERVAL) == 0
              ? Math.min(BUSY_KEY_COUNT, keys.length)
              : keys.length;
      int keyIndex = random.nextInt(keyCount);
      int key = keys[keyIndex];
      int timer = random.nextInt(Event.TIMER_COUNT);
      long delayMs = random.nextLong(maxTimerDelay.toMillis());
      int permille = random.nextInt(1000);
      if (permille < 1) {
        return new Event(inputId, key, Operation.FAIL, timer, 0, PAYMENTS);
      } else if (permille < 7) {
        return new Event(inputId, key, Operation.CALL, 1 + random.nextInt(2), 0, PAYMENTS);
      } else if (permille < 12) {
        return new Event(inputId, key, Operation.CALL_ASYNC, 0, 0, PAYMENTS);
      } else if (permille < 15) {
        return new Event(inputId, key, Operation.SET_TIMER, timer, delayMs, PAYMENTS);
      } else if (permille < 115) {
        return new Event(inputId, key, Operation.SET_TIMER, timer, delayMs, null);
      } else if (permille < 135) {
        return Event.of(inputId, key, Operation.CANCEL_TIMER, timer);
      } else if (permille < 185) {
        int targetIndex = (keyIndex + random.nextInt(MESSAGE_FAN_OUT)) % keys.length;
        return Event.of(inputId, key, Operation.SEND, keys[targetIndex]);
      } else if (permille < 285) {
        return Event.of(inputId, key, Operation.PUT_ENTRY, random.nextInt(ENTRY_COUNT));
      }
      return Event.of(inputId, key, Operation.COUNT, 0);
    };
  }

  /**
   * Returns a mix that sets one timer on each key from {@code firstKey} on, due within {@code
   * dueTimes}. One timer in {@code textInterval} sends a text when it fires.
   */
  public static EventMix createTimers(int firstKey, Interval dueTimes, int textInterval) {
    return (inputId, sequence, random) ->
        new Event(
            inputId,
            firstKey + sequence,
            Operation.SET_TIMER_AT,
            0,
            random.nextLong(dueTimes.startUs(), dueTimes.endUs() + 1) / 1000,
            (sequence + 1) % textInterval == 0 ? ServiceName.TEXTS : null);
  }
}
