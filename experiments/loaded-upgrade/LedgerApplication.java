import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import java.net.URI;
import java.time.Duration;
import java.util.Map;

/** Emits each effect with a counter from the key's state. It compiles against every release. */
public final class LedgerApplication implements ApplicationProvider, KeyedHandler<Long> {
  record Ledger(long effectCount, String lastEffect) {}

  static final KeyType<Long> LEDGERS = KeyType.of("ledger", Long.class);
  static final ValueState<Ledger> LEDGER = ValueState.of("ledger", Ledger.class);
  static final Output<Ledger> EFFECTS = Output.of("effects", Ledger.class);
  static final Service<Long, Long> PAYMENTS = Service.of("payments", Long.class, Long.class);

  @Override
  public Application createApplication(Map<String, String> properties) {
    return Application.builder()
        .addKeyType(LEDGERS, this)
        .addOutput(EFFECTS)
        .addService(PAYMENTS, URI.create(properties.get("url")), ServicePolicy.DEFAULT)
        .build();
  }

  @Override
  public void onEvent(Context context, Long position) {
    if (position % 101 == 0) {
      recordEffect(context, "call " + context.call("hold", PAYMENTS, position));
    }
    if (position % 7 == 0) {
      context.timers().set(position.toString(), Duration.ofSeconds(position % 60));
    }
    recordEffect(context, "event " + position);
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    recordEffect(context, "timer " + timer.name());
  }

  private static void recordEffect(Context context, String effect) {
    Ledger previous = context.state(LEDGER).orElse(new Ledger(0, ""));
    Ledger ledger = new Ledger(previous.effectCount() + 1, effect);
    context.state(LEDGER).set(ledger);
    context.emit(EFFECTS, ledger);
  }
}
