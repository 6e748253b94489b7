package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Output;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps every node informed of the previews that the user watches, and dispatches them. */
final class PreviewWatches implements Router.NodeObserver {
  static final String ALL_KEYS = "";

  private static final Logger LOGGER = LoggerFactory.getLogger(PreviewWatches.class);

  /** A node allows a connection 1,024 watches. The rest are left for those of whole outputs. */
  private static final int MAX_KEY_WATCH_COUNT = 768;

  private record Filter(String output, String key) {
    Filter withAllKeys() {
      return new Filter(output, ALL_KEYS);
    }
  }

  private final Router router;
  private final Map<Filter, List<Consumer<Response.Preview>>> listenersByFilter =
      new LinkedHashMap<>();

  /**
   * The filters that each watch at the nodes serves. Beyond {@link #MAX_KEY_WATCH_COUNT} watches, a
   * key is selected from the previews of its whole output.
   */
  private final Map<Filter, Set<Filter>> filtersByWatch = new LinkedHashMap<>();

  PreviewWatches(Router router) {
    this.router = router;
  }

  /** Thread-safe. */
  <T> PreviewStream openStream(Output<T> output, String key, Consumer<Preview<T>> listener) {
    Filter filter = new Filter(output.name(), key);
    Consumer<Response.Preview> decodingListener =
        preview ->
            listener.accept(
                new Preview<>(
                    preview.keyType(), preview.key(), output.codec().decode(preview.payload())));
    router.getLoop().execute(() -> addListener(filter, decodingListener));
    return () -> router.getLoop().execute(() -> removeListener(filter, decodingListener));
  }

  @Override
  public boolean needsAllLinks() {
    return !listenersByFilter.isEmpty();
  }

  @Override
  public void onLinkReady(NodeLink link) {
    filtersByWatch.keySet().forEach(watch -> sendWatch(link, watch, /* enabled= */ true));
  }

  @Override
  public void onNotification(Response notification) {
    if (notification instanceof Response.Preview preview) {
      dispatchPreview(new Filter(preview.output(), ALL_KEYS), preview);
      dispatchPreview(new Filter(preview.output(), preview.key()), preview);
    }
  }

  private void addListener(Filter filter, Consumer<Response.Preview> listener) {
    List<Consumer<Response.Preview>> listeners =
        listenersByFilter.computeIfAbsent(filter, unused -> new ArrayList<>());
    listeners.add(listener);
    if (listeners.size() == 1) {
      addFilter(filter);
    }
  }

  private void addFilter(Filter filter) {
    Filter watch = filtersByWatch.size() < MAX_KEY_WATCH_COUNT ? filter : filter.withAllKeys();
    Set<Filter> filters = filtersByWatch.computeIfAbsent(watch, unused -> new HashSet<>());
    filters.add(filter);
    if (filters.size() == 1) {
      router.getReadyLinks().forEach(link -> sendWatch(link, watch, /* enabled= */ true));
    }
  }

  private void removeFilter(Filter filter) {
    Filter watch = filtersByWatch.containsKey(filter) ? filter : filter.withAllKeys();
    Set<Filter> filters = requireNonNull(filtersByWatch.get(watch));
    filters.remove(filter);
    if (filters.isEmpty()) {
      filtersByWatch.remove(watch);
      router.getReadyLinks().forEach(link -> sendWatch(link, watch, /* enabled= */ false));
    }
  }

  private void removeListener(Filter filter, Consumer<Response.Preview> listener) {
    List<Consumer<Response.Preview>> listeners = listenersByFilter.get(filter);
    if (listeners != null && listeners.remove(listener) && listeners.isEmpty()) {
      listenersByFilter.remove(filter);
      removeFilter(filter);
    }
  }

  private void dispatchPreview(Filter filter, Response.Preview preview) {
    for (Consumer<Response.Preview> listener : listenersByFilter.getOrDefault(filter, List.of())) {
      try {
        listener.accept(preview);
      } catch (RuntimeException exception) {
        LOGGER.warn(
            "Dropped a preview of output '{}' for key '{}'",
            preview.output(),
            preview.key(),
            exception);
      }
    }
  }

  private static void sendWatch(NodeLink link, Filter filter, boolean enabled) {
    link.send(
        new Request.WatchPreviews(filter.output(), filter.key(), enabled),
        response -> {
          if (response instanceof Response.Failure failure) {
            LOGGER.warn(
                "Cannot watch the previews of output '{}': {}", filter.output(), failure.message());
          }
        });
  }
}
