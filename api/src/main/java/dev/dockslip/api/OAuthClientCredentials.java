package dev.dockslip.api;

import dev.dockslip.api.rest.RequestSyntax;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The OAuth 2.0 client credentials grant (RFC 6749, section 4.4), from which each node gets the
 * access tokens of a service. Neither the secret nor a token is journaled or logged.
 *
 * @param clientSecret evaluated for every token request, so it can read a file that is rotated
 * @param parameters further fields of the token request, such as {@code scope}
 * @param sendsCredentialsInBody whether the id and the secret are form fields, instead of basic
 *     authentication
 */
public record OAuthClientCredentials(
    URI tokenUri,
    String clientId,
    Supplier<String> clientSecret,
    List<Map.Entry<String, String>> parameters,
    boolean sendsCredentialsInBody) {
  public OAuthClientCredentials {
    ServiceEndpoint.Http.checkUri("tokenUri", tokenUri);
    if (clientId.isEmpty()) {
      throw new IllegalArgumentException("clientId is empty");
    }
    parameters = RequestSyntax.copyParameters("token parameter", parameters);
  }

  /** Returns a grant that uses basic authentication, which RFC 6749 requires servers to accept. */
  public static OAuthClientCredentials of(
      URI tokenUri, String clientId, Supplier<String> clientSecret) {
    return new OAuthClientCredentials(
        tokenUri, clientId, clientSecret, List.of(), /* sendsCredentialsInBody= */ false);
  }

  /** Adds a field to the token request, such as {@code scope} or {@code audience}. */
  public OAuthClientCredentials withParameter(String name, String value) {
    List<Map.Entry<String, String>> newParameters = new ArrayList<>(parameters);
    newParameters.add(Map.entry(name, value));
    return new OAuthClientCredentials(
        tokenUri, clientId, clientSecret, newParameters, sendsCredentialsInBody);
  }

  /** Sends {@code client_id} and {@code client_secret} as form fields, as Twilio expects. */
  public OAuthClientCredentials withCredentialsInBody() {
    return new OAuthClientCredentials(
        tokenUri, clientId, clientSecret, parameters, /* sendsCredentialsInBody= */ true);
  }
}
