package dev.dockslip.server.application;

import dev.dockslip.api.Application;
import dev.dockslip.api.Application.KeyTypeBinding;
import dev.dockslip.api.Application.ServiceBinding;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.OAuthClientCredentials;
import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServiceResponse;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.server.containment.GuardedThread;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Wraps each callback through which the runtime enters one version of an application in an {@link
 * ApplicationScope}. The codecs of state, outputs and services run inside these callbacks.
 */
public final class ApplicationBoundary {
  private final ClassLoader loader;

  public ApplicationBoundary(ClassLoader loader) {
    this.loader = loader;
  }

  /** Runs {@code factory} as application code, and returns its result with wrapped callbacks. */
  public Application createApplication(Supplier<Application> factory) {
    try (var _ = ApplicationScope.open(loader)) {
      return wrapApplication(factory.get());
    }
  }

  private Application wrapApplication(Application application) {
    return new Application(
        mapValues(application.keyTypes(), this::wrapKeyType),
        application.outputs(),
        mapValues(application.services(), this::wrapService),
        application.version(),
        mapValues(application.otherVersions(), this::wrapApplication));
  }

  private <E> KeyTypeBinding<E> wrapKeyType(KeyTypeBinding<E> binding) {
    return new KeyTypeBinding<>(
        new KeyType<>(binding.keyType().name(), wrapCodec(binding.keyType().eventCodec())),
        wrapHandler(binding.handler()),
        binding.failurePolicy(),
        binding.attributes(),
        binding.idleTimeout(),
        binding.handlesCallResults());
  }

  private <T> Codec<T> wrapCodec(Codec<T> codec) {
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        return callInScope(() -> codec.encode(value));
      }

      @Override
      public T decode(byte[] bytes) {
        try (var _ = ApplicationScope.open(loader)) {
          return codec.decode(bytes);
        }
      }
    };
  }

  private <E> KeyedHandler<E> wrapHandler(KeyedHandler<E> handler) {
    return new KeyedHandler<>() {
      @Override
      public void onEvent(Context context, E event) {
        try (var _ = ApplicationScope.open(loader)) {
          handler.onEvent(context, event);
        }
      }

      @Override
      public void onTimer(Context context, FiredTimer timer) {
        try (var _ = ApplicationScope.open(loader)) {
          handler.onTimer(context, timer);
        }
      }

      @Override
      public void onCallResult(Context context, CallResult result) {
        try (var _ = ApplicationScope.open(loader)) {
          handler.onCallResult(context, result);
        }
      }
    };
  }

  private ServiceBinding wrapService(ServiceBinding service) {
    return new ServiceBinding(
        service.name(),
        wrapEndpoint(service.endpoint(), service.policy().timeout()),
        service.policy(),
        wrapCodec(service.responseCodec()),
        service.isRest());
  }

  private ServiceEndpoint wrapEndpoint(ServiceEndpoint endpoint, Duration timeout) {
    // Record patterns, so that a new component cannot be left out.
    return switch (endpoint) {
      case ServiceEndpoint.Http(
              var uri,
              var headers,
              var callIdHeader,
              var classifier,
              var oauth,
              var redactedProperties) ->
          new ServiceEndpoint.Http(
              uri,
              () -> callOnNetworkThread(timeout, headers),
              callIdHeader,
              wrapClassifier(classifier, timeout),
              oauth == null ? null : wrapCredentials(oauth, timeout),
              redactedProperties);
      case ServiceEndpoint.Local(var function) ->
          new ServiceEndpoint.Local(
              (callId, request) -> {
                try (var _ = ApplicationScope.open(loader)) {
                  return function.call(callId, request);
                }
              });
    };
  }

  private OAuthClientCredentials wrapCredentials(OAuthClientCredentials oauth, Duration timeout) {
    return new OAuthClientCredentials(
        oauth.tokenUri(),
        oauth.clientId(),
        () -> callOnNetworkThread(timeout, oauth.clientSecret()),
        oauth.parameters(),
        oauth.sendsCredentialsInBody());
  }

  private ResponseClassifier wrapClassifier(ResponseClassifier classifier, Duration timeout) {
    return new ResponseClassifier() {
      @Override
      public Verdict classify(ServiceResponse response) {
        return callOnNetworkThread(timeout, () -> classifier.classify(response));
      }

      @Override
      public boolean isBodyComplete(ServiceResponse response) {
        return callOnNetworkThread(timeout, () -> classifier.isBodyComplete(response));
      }
    };
  }

  /** A network thread is not guarded otherwise, and expects a failure to be an exception. */
  private <T> T callOnNetworkThread(Duration timeout, Supplier<T> callback) {
    try (GuardedThread thread = GuardedThread.guardCurrentThread(timeout)) {
      thread.beginCallback();
      T result = callInScope(callback);
      Violation violation = thread.endCallback();
      if (violation != null) {
        throw violation.error();
      }
      return result;
    } catch (Error error) {
      throw new IllegalStateException(error);
    }
  }

  private <T> T callInScope(Supplier<T> callback) {
    try (var _ = ApplicationScope.open(loader)) {
      return callback.get();
    }
  }

  private static <V> Map<String, V> mapValues(Map<String, V> source, UnaryOperator<V> mapper) {
    Map<String, V> result = new LinkedHashMap<>(source);
    result.replaceAll((_, value) -> mapper.apply(value));
    return Collections.unmodifiableMap(result);
  }
}
