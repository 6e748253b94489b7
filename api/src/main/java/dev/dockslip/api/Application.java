package dev.dockslip.api;

import dev.dockslip.api.rest.RestEnvelope;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The key types, outputs and services that a cluster runs, each by name.
 *
 * @param outputs the declared subscriptions of each output
 * @param version identifies the code, in the journal of every invocation that makes a call
 * @param otherVersions by version; each finishes the calls that it made, and their invocations
 */
public record Application(
    Map<String, KeyTypeBinding<?>> keyTypes,
    Map<String, List<String>> outputs,
    Map<String, ServiceBinding> services,
    String version,
    Map<String, Application> otherVersions) {
  /** The version of an application that has not been given one. It identifies no code. */
  public static final String DEFAULT_VERSION = "unversioned";

  /** Creates an application that knows no other version. */
  public Application(
      Map<String, KeyTypeBinding<?>> keyTypes,
      Map<String, List<String>> outputs,
      Map<String, ServiceBinding> services) {
    this(keyTypes, outputs, services, DEFAULT_VERSION, Map.of());
  }

  /**
   * A key type and its handler.
   *
   * @param handlesCallResults whether the application overrides {@link KeyedHandler#onCallResult}
   */
  public record KeyTypeBinding<E>(
      KeyType<E> keyType,
      KeyedHandler<E> handler,
      FailurePolicy failurePolicy,
      Map<String, Attribute<?>> attributes,
      Optional<Duration> idleTimeout,
      boolean handlesCallResults) {
    private static final Duration MIN_IDLE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MAX_IDLE_TIMEOUT = Duration.ofDays(36_500);

    public KeyTypeBinding {
      Duration timeout = idleTimeout.orElse(MIN_IDLE_TIMEOUT);
      if (timeout.compareTo(MIN_IDLE_TIMEOUT) < 0 || timeout.compareTo(MAX_IDLE_TIMEOUT) > 0) {
        throw new IllegalArgumentException(
            "the idle timeout of key type '%s' is %s; expected 1 second to 100 years"
                .formatted(keyType.name(), timeout));
      }
    }

    /** Creates a binding whose {@code handlesCallResults} follows from the handler's class. */
    public KeyTypeBinding(
        KeyType<E> keyType,
        KeyedHandler<E> handler,
        FailurePolicy failurePolicy,
        Map<String, Attribute<?>> attributes,
        Optional<Duration> idleTimeout) {
      this(
          keyType, handler, failurePolicy, attributes, idleTimeout, overridesOnCallResult(handler));
    }

    private static boolean overridesOnCallResult(KeyedHandler<?> handler) {
      try {
        return handler
                .getClass()
                .getMethod("onCallResult", Context.class, CallResult.class)
                .getDeclaringClass()
            != KeyedHandler.class;
      } catch (NoSuchMethodException exception) {
        throw new IllegalStateException(exception);
      }
    }

    /** Creates a binding without attributes, whose keys never expire. */
    public KeyTypeBinding(
        KeyType<E> keyType, KeyedHandler<E> handler, FailurePolicy failurePolicy) {
      this(keyType, handler, failurePolicy, Map.of(), Optional.empty());
    }
  }

  /**
   * Where a service's calls go, and their limits.
   *
   * @param isRest whether other operations than that of {@code responseCodec} may share the binding
   */
  public record ServiceBinding(
      String name,
      ServiceEndpoint endpoint,
      ServicePolicy policy,
      Codec<?> responseCodec,
      boolean isRest) {
    /** Creates the binding of a service with one operation. */
    public ServiceBinding(
        String name, ServiceEndpoint endpoint, ServicePolicy policy, Codec<?> responseCodec) {
      this(name, endpoint, policy, responseCodec, /* isRest= */ false);
    }

    /** Creates a binding whose responses are text. */
    public ServiceBinding(String name, ServiceEndpoint endpoint, ServicePolicy policy) {
      this(name, endpoint, policy, Codec.utf8());
    }
  }

  /** Returns whether this version has a handler of {@code keyType} that records call results. */
  public boolean handlesCallResults(String keyType) {
    KeyTypeBinding<?> binding = keyTypes.get(keyType);
    return binding != null && binding.handlesCallResults();
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Names this code. A server that loads a jar sets the jar's hash. */
  public Application withVersion(String newVersion) {
    Names.checkName("version", newVersion);
    return new Application(keyTypes, outputs, services, newVersion, otherVersions);
  }

  /**
   * Keeps {@code other} for the invocations that are in the middle of its calls. The outputs and
   * services that only {@code other} has are added, so that those invocations can finish.
   */
  public Application withOtherVersion(Application other) {
    if (other.version.equals(version)) {
      return this;
    }
    return new Application(
        keyTypes,
        addMissingEntries(outputs, other.outputs),
        addMissingEntries(services, other.services),
        version,
        addMissingEntries(otherVersions, Map.of(other.version, other)));
  }

  private static <V> Map<String, V> addMissingEntries(
      Map<String, V> entries, Map<String, V> additions) {
    Map<String, V> merged = new LinkedHashMap<>(entries);
    additions.forEach(merged::putIfAbsent);
    return Collections.unmodifiableMap(merged);
  }

  /** Collects the parts of an application. Adding a name twice is an error. */
  public static final class Builder {
    private final Map<String, KeyTypeBinding<?>> keyTypes = new TreeMap<>();
    private final Map<String, List<String>> outputs = new TreeMap<>();
    private final Map<String, ServiceBinding> services = new TreeMap<>();

    private Builder() {}

    public <E> Builder addKeyType(KeyType<E> keyType, KeyedHandler<E> handler) {
      Map<String, Attribute<?>> attributes = new TreeMap<>();
      handler
          .getAttributes()
          .forEach(attribute -> addUnique(attributes, "attribute", attribute.name(), attribute));
      return addUnique(
          keyTypes,
          "key type",
          keyType.name(),
          new KeyTypeBinding<>(
              keyType,
              handler,
              handler.getFailurePolicy(),
              copyOrdered(attributes),
              handler.getIdleTimeout()));
    }

    /**
     * Adds an output. Its emits are kept until every subscription has acknowledged them, and while
     * it has no subscription. A subscription exists once a consumer has opened it, and starts with
     * the oldest emit that is still kept. The declared {@code subscriptions} exist from the start,
     * so they miss nothing however late their consumers connect.
     */
    public Builder addOutput(Output<?> output, String... subscriptions) {
      if (output.name().equals(Output.DEAD_LETTERS.name()) && !output.equals(Output.DEAD_LETTERS)) {
        throw new IllegalArgumentException(
            "output name '"
                + output.name()
                + "' is reserved for Output.DEAD_LETTERS; choose another");
      }
      for (String subscription : subscriptions) {
        Names.checkName("subscription", subscription);
      }
      return addUnique(outputs, "output", output.name(), List.of(subscriptions));
    }

    /** Adds an HTTP service with {@link ServicePolicy#DEFAULT}. */
    public Builder addService(Service<?, ?> service, URI uri) {
      return addService(service, uri, ServicePolicy.DEFAULT);
    }

    /** Adds an HTTP service, as {@link ServiceEndpoint.Http} describes it. */
    public Builder addService(Service<?, ?> service, URI uri, ServicePolicy policy) {
      return addService(service, new ServiceEndpoint.Http(uri, Map::of), policy);
    }

    /** Adds a service that is implemented in Java. */
    public <Q, R> Builder addService(
        Service<Q, R> service, ServiceFunction<Q, R> function, ServicePolicy policy) {
      return addService(service, ServiceEndpoint.Local.of(service, function), policy);
    }

    /** Adds a service at {@code endpoint}. */
    public Builder addService(
        Service<?, ?> service, ServiceEndpoint endpoint, ServicePolicy policy) {
      return addUnique(
          services,
          "service",
          service.name(),
          new ServiceBinding(
              service.name(),
              endpoint,
              policy,
              service.responseCodec(),
              /* isRest= */ service.requestCodec().equals(RestEnvelope.CODEC)));
    }

    public Application build() {
      if (keyTypes.isEmpty()) {
        throw new IllegalStateException("an application needs at least one key type");
      }
      Map<String, List<String>> allOutputs = new LinkedHashMap<>(outputs);
      allOutputs.putIfAbsent(Output.DEAD_LETTERS.name(), List.of());
      return new Application(copyOrdered(keyTypes), copyOrdered(allOutputs), copyOrdered(services));
    }

    private <V> Builder addUnique(Map<String, V> target, String kind, String name, V value) {
      if (target.putIfAbsent(name, value) != null) {
        throw new IllegalArgumentException(kind + " '" + name + "' was already added");
      }
      return this;
    }

    private static <V> Map<String, V> copyOrdered(Map<String, V> source) {
      return Collections.unmodifiableMap(new LinkedHashMap<>(source));
    }
  }
}
