package dev.dockslip.experiments;

import dev.dockslip.api.*;
import dev.dockslip.engine.invocation.CallRequest;
import java.time.Instant;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The production context, except that {@link #call} blocks in {@code awaitResponse}. */
record ParkingContext(Context delegate, Function<CallRequest, byte[]> awaitResponse)
    implements Context {
  @Override
  public <Q, R> R call(String name, Service<Q, R> service, Q request) {
    byte[] body = service.requestCodec().encode(request);
    CallRequest call = new CallRequest(newId().toString(), name, service.name(), body);
    return service.responseCodec().decode(awaitResponse.apply(call));
  }

  @Override public String key() { return delegate.key(); }
  @Override public long invocationId() { return delegate.invocationId(); }
  @Override public <T> StoredValue<T> state(ValueState<T> state) { return delegate.state(state); }
  @Override public <V> StoredMap<V> state(MapState<V> state) { return delegate.state(state); }
  @Override public Timers timers() { return delegate.timers(); }
  @Override public <T> void emit(Output<T> output, T value) { delegate.emit(output, value); }
  @Override public <T> void preview(Output<T> output, T value) { delegate.preview(output, value); }
  @Override public <T> void reply(Codec<T> codec, T value) { delegate.reply(codec, value); }
  @Override public <E> void send(KeyType<E> type, String key, E event) { delegate.send(type, key, event); }
  @Override public Instant now() { return delegate.now(); }
  @Override public RandomGenerator random() { return delegate.random(); }
  @Override public UUID newId() { return delegate.newId(); }
  @Override public void deleteKey() { delegate.deleteKey(); }

  @Override
  public <Q> String callAsync(String name, Service<Q, ?> service, Q request) {
    return delegate.callAsync(name, service, request);
  }
}
