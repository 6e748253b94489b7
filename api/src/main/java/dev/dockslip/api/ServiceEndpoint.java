package dev.dockslip.api;

import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where the calls of a {@link Service} go. */
public sealed interface ServiceEndpoint {
  /**
   * Each attempt is a {@link RestRequest} below {@code uri}, or else a {@code POST} of the request
   * to {@code uri}, with the call id in a header.
   *
   * <p>{@code classifier} decides what each response means. After a timeout or a lost connection,
   * the attempt's outcome is unknown.
   *
   * @param uri its user information is sent as basic authentication
   * @param headers evaluated for every attempt, and never journaled; use them for credentials, or
   *     for a {@code Content-Type} other than {@code application/json}
   * @param oauth if set, each attempt carries an access token
   * @param redactedProperties the properties of JSON responses that become null before journaling
   */
  record Http(
      URI uri,
      Supplier<Map<String, String>> headers,
      CallIdHeader callIdHeader,
      ResponseClassifier classifier,
      @Nullable OAuthClientCredentials oauth,
      Set<String> redactedProperties)
      implements ServiceEndpoint {
    /** Creates an endpoint without further headers. */
    public Http(URI uri) {
      this(uri, Map::of);
    }

    /** Creates an endpoint that sends {@link CallIdHeader#STANDARD}. */
    public Http(URI uri, Supplier<Map<String, String>> headers) {
      this(uri, headers, CallIdHeader.STANDARD);
    }

    /** Creates an endpoint with {@link ResponseClassifier#classifyByStatus}. */
    public Http(URI uri, Supplier<Map<String, String>> headers, CallIdHeader callIdHeader) {
      this(uri, headers, callIdHeader, ResponseClassifier::classifyByStatus);
    }

    /** Creates an endpoint without OAuth or redacted properties. */
    public Http(
        URI uri,
        Supplier<Map<String, String>> headers,
        CallIdHeader callIdHeader,
        ResponseClassifier classifier) {
      this(uri, headers, callIdHeader, classifier, null, Set.of());
    }

    public Http {
      checkUri("service uri", uri);
      redactedProperties = Set.copyOf(redactedProperties);
      for (String name : redactedProperties) {
        if (!name.matches("[ -~]+")) {
          throw new IllegalArgumentException(
              "redacted property '" + name + "' must be printable ASCII");
        }
      }
    }

    static void checkUri(String description, URI uri) {
      if (!isValid(uri)) {
        throw new IllegalArgumentException(
            "%s '%s' must be an absolute http or https URI, with a port from 1 to 65535"
                .formatted(description, uri.toString().replaceFirst("//.*@", "//")));
      }
    }

    /** Unlike {@link URI}, {@link URL} accepts a host name with an underscore. */
    private static boolean isValid(URI uri) {
      try {
        URL url = uri.toURL();
        return List.of("http", "https").contains(url.getProtocol())
            && url.getHost().matches("[\\w.-]+|\\[.+]")
            && url.getPort() != 0
            && url.getPort() <= 65_535;
      } catch (MalformedURLException | IllegalArgumentException exception) {
        return false;
      }
    }

    public Http withClassifier(ResponseClassifier classifier) {
      return new Http(uri, headers, callIdHeader, classifier, oauth, redactedProperties);
    }

    /** Adds {@code Authorization: Bearer}, with a {@code token} that is read for every attempt. */
    public Http withBearerToken(Supplier<String> token) {
      Supplier<Map<String, String>> allHeaders =
          () -> {
            Map<String, String> result = new LinkedHashMap<>(headers.get());
            result.put("Authorization", "Bearer " + token.get());
            return result;
          };
      return new Http(uri, allHeaders, callIdHeader, classifier, oauth, redactedProperties);
    }

    /** Adds an access token to every attempt. It is cached, and renewed before it expires. */
    public Http withOAuthClientCredentials(OAuthClientCredentials credentials) {
      return new Http(uri, headers, callIdHeader, classifier, credentials, redactedProperties);
    }

    /** Keeps the values of these JSON properties, at any depth, out of handlers and the journal. */
    public Http withRedactedProperties(String... names) {
      return new Http(uri, headers, callIdHeader, classifier, oauth, Set.copyOf(List.of(names)));
    }
  }

  /** Each attempt runs {@code function} on the encoded request. */
  record Local(ServiceFunction<byte[], byte[]> function) implements ServiceEndpoint {
    /** Returns an endpoint that applies the codecs of {@code service} around {@code function}. */
    public static <Q, R> Local of(Service<Q, R> service, ServiceFunction<Q, R> function) {
      return new Local(
          (callId, request) ->
              service
                  .responseCodec()
                  .encode(function.call(callId, service.requestCodec().decode(request))));
    }
  }
}
