package dev.dockslip.examples.freight;

import dev.dockslip.api.ValueState;

/** The totals of a hub: the notifications that it has received, and the pallets that it holds. */
@SnakeCaseJson
public record Hub(long eventCount, long palletCount) {
  public static final ValueState<Hub> STATE = ValueState.of("hub", Hub.class);
  static final Hub EMPTY = new Hub(0, 0);
}
