package dev.dockslip.testkit;

import dev.dockslip.api.Application;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import java.net.URI;
import java.time.Duration;

/** Charges an order, and reminds the warehouse if it has not shipped within two hours. */
final class OrderApplication implements KeyedHandler<OrderApplication.OrderEvent> {
  record OrderEvent(String type, long cents) {}

  static final KeyType<OrderEvent> ORDERS = KeyType.of("order", OrderEvent.class);
  static final ValueState<String> RECEIPT = ValueState.of("receipt", String.class);
  static final Output<String> REMINDERS = Output.of("reminders", String.class);
  static final Service<Long, String> PAYMENTS = Service.of("payments", Long.class, String.class);

  static Application create() {
    return Application.builder()
        .addKeyType(ORDERS, new OrderApplication())
        .addOutput(REMINDERS)
        .addService(PAYMENTS, URI.create("http://payments.invalid/"))
        .build();
  }

  @Override
  public void onEvent(Context context, OrderEvent event) {
    if (event.type().equals("placed")) {
      context.state(RECEIPT).set(context.call("charge", PAYMENTS, event.cents()));
      context.timers().set("reminder", Duration.ofHours(2));
    } else {
      context.deleteKey();
    }
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    context.emit(REMINDERS, context.key() + " has not shipped");
  }
}
