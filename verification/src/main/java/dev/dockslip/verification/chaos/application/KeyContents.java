package dev.dockslip.verification.chaos.application;

import java.util.Map;
import java.util.Set;

/**
 * All that a repaired key stores.
 *
 * @param value the id of the input that wrote it, or {@link #NO_VALUE}
 * @param entries the id of the input that wrote each slot
 * @param timers the slots whose timer is set
 */
public record KeyContents(int value, Map<String, Integer> entries, Set<String> timers) {
  public static final int NO_VALUE = -1;
}
