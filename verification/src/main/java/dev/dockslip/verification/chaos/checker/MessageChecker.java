package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks the events that keys send to each other. */
final class MessageChecker {
  private record Channel(int sourceKey, int targetKey) {}

  private MessageChecker() {}

  /** A key receives exactly the messages that another key committed for it, in their order. */
  static void checkMessages(HistoryIndex index, Reporter reporter) {
    History history = index.getHistory();
    Map<Channel, List<Integer>> sentIds = new HashMap<>();
    Map<Channel, List<Integer>> receivedIds = new HashMap<>();
    for (Delivery delivery : history.deliveries()) {
      Event event = history.getEvent(delivery.getInvocation().inputId());
      if (delivery.getInvocation().trigger() == Trigger.MESSAGE) {
        addMessage(receivedIds, new Channel(event.key(), delivery.receipt().key()), event);
      } else if (event.operation() == Operation.SEND) {
        addMessage(sentIds, new Channel(event.key(), event.operand()), event);
      }
    }
    Set<Channel> channels = new HashSet<>(sentIds.keySet());
    channels.addAll(receivedIds.keySet());
    for (Channel channel : channels) {
      if (!Objects.equals(sentIds.get(channel), receivedIds.get(channel))) {
        reporter.report(
            "the sent and received input ids differ",
            channel,
            sentIds.get(channel),
            receivedIds.get(channel));
      }
    }
  }

  private static void addMessage(
      Map<Channel, List<Integer>> inputIds, Channel channel, Event event) {
    inputIds.computeIfAbsent(channel, _ -> new ArrayList<>()).add(event.inputId());
  }
}
