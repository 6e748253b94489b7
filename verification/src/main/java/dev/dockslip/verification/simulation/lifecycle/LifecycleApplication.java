package dev.dockslip.verification.simulation.lifecycle;

import dev.dockslip.api.Application;
import dev.dockslip.api.Attribute;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Each event, except a deletion, appends its id to its key's state. Each emits its id. */
final class LifecycleApplication {
  static final String PROFILE = "profile";

  /** The key type whose keys expire. */
  static final String SESSION = "session";

  /** The key type that a deployment removes, and an operator then purges. */
  static final String LEGACY = "legacy";

  static final List<String> KEY_TYPES = List.of(PROFILE, SESSION, LEGACY);
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(3);

  static final String APPEND = "append-";
  static final String CALL = "call-";
  static final String DELETE = "delete-";
  static final String BROADCAST = "broadcast-";

  static final String SUBSCRIPTION = "audit";
  static final Output<String> EVENTS = new Output<>("events", Codec.utf8());
  static final ValueState<String> EVENT_IDS = ValueState.of("event-ids", String.class);

  /** Has the same ids as {@link #EVENT_IDS}, in rows apart from the key's main row. */
  static final MapState<String> ENTRIES = MapState.of("entries", String.class);

  static final Attribute<Long> EVENT_COUNT = Attribute.ofInteger("event-count");

  private static final Service<String, String> LOOKUPS =
      new Service<>("lookups", Codec.utf8(), Codec.utf8());

  private LifecycleApplication() {}

  static Application createApplication(List<String> keyTypes) {
    Application.Builder builder =
        Application.builder()
            .addOutput(EVENTS, SUBSCRIPTION)
            .addService(LOOKUPS, URI.create("http://127.0.0.1/simulated"));
    keyTypes.forEach(name -> builder.addKeyType(getKeyType(name), new Handler(name)));
    return builder.build();
  }

  static KeyType<String> getKeyType(String name) {
    return new KeyType<>(name, Codec.utf8());
  }

  private record Handler(String keyType) implements KeyedHandler<String> {
    @Override
    public void onEvent(Context context, String eventId) {
      context.emit(EVENTS, eventId);
      if (eventId.startsWith(DELETE)) {
        context.deleteKey();
        return;
      }
      if (eventId.startsWith(CALL)) {
        var _ = context.call("lookup", LOOKUPS, eventId);
      }
      String eventIds = context.state(EVENT_IDS).orElse("") + eventId + "\n";
      context.state(EVENT_IDS).set(eventIds);
      context.state(ENTRIES).put(eventId, eventId);
      context.attribute(EVENT_COUNT).set(eventIds.lines().count());
    }

    @Override
    public List<Attribute<?>> getAttributes() {
      return List.of(EVENT_COUNT);
    }

    @Override
    public Optional<Duration> getIdleTimeout() {
      return keyType.equals(SESSION) ? Optional.of(IDLE_TIMEOUT) : Optional.empty();
    }
  }
}
