package dev.dockslip.verification.chaos.load;

import dev.dockslip.verification.chaos.application.Event;
import java.util.random.RandomGenerator;

/** Creates the events of a {@link LoadGenerator}. */
@FunctionalInterface
public interface EventMix {
  /** Creates the generator's event number {@code sequence}, which counts from 0. */
  Event createEvent(int inputId, int sequence, RandomGenerator random);
}
