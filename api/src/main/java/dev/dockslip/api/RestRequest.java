package dev.dockslip.api;

import dev.dockslip.api.codec.JsonCodec;
import dev.dockslip.api.rest.ParameterText;
import dev.dockslip.api.rest.RequestSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request to a {@linkplain Service#rest REST service}. All of it is journaled, so
 * credentials belong in the {@link ServiceEndpoint.Http}. It is immutable.
 *
 * <p>A parameter's value is a string, number, boolean, enum, UUID or {@code java.time} value. Every
 * method throws an {@link IllegalArgumentException} for what HTTP cannot carry unchanged.
 *
 * @param path percent-encoded, and appended to the endpoint's URI
 * @param query not encoded, in the order in which it is sent
 */
public record RestRequest(
    String method,
    String path,
    List<Map.Entry<String, String>> query,
    List<Map.Entry<String, String>> headers,
    @Nullable Body body) {
  /** The content of a request. */
  public sealed interface Body {}

  /** {@code application/x-www-form-urlencoded}, whose {@code fields} are not encoded. */
  public record Form(List<Map.Entry<String, String>> fields) implements Body {
    public Form {
      fields = RequestSyntax.copyParameters("form field", fields);
    }
  }

  /** {@code application/json}. */
  public record Json(String text) implements Body {
    public Json {
      RequestSyntax.checkJson(text);
    }
  }

  /** Text of any other {@code mediaType}, which is sent as UTF-8. */
  public record Text(String mediaType, String text) implements Body {
    public Text {
      RequestSyntax.checkHeaderValue("Content-Type", mediaType);
      RequestSyntax.checkText("the body", text);
    }
  }

  public RestRequest {
    RequestSyntax.checkMethod(method, body != null);
    RequestSyntax.checkPath(path);
    query = RequestSyntax.copyParameters("query parameter", query);
    headers = RequestSyntax.copyParameters("header", headers);
    headers.forEach(header -> RequestSyntax.checkHeader(header.getKey(), header.getValue()));
  }

  /**
   * Creates a request without a body. Each placeholder of {@code pathTemplate}, such as the one in
   * {@code /holds/{id}/capture}, takes the next of {@code pathParameters}, percent-encoded.
   */
  public static RestRequest of(String method, String pathTemplate, Object... pathParameters) {
    String path = RequestSyntax.expandPath(pathTemplate, pathParameters);
    return new RestRequest(method, path, List.of(), List.of(), null);
  }

  /** See {@link #of}. */
  public static RestRequest get(String pathTemplate, Object... pathParameters) {
    return of("GET", pathTemplate, pathParameters);
  }

  /** See {@link #of}. */
  public static RestRequest post(String pathTemplate, Object... pathParameters) {
    return of("POST", pathTemplate, pathParameters);
  }

  /** See {@link #of}. */
  public static RestRequest put(String pathTemplate, Object... pathParameters) {
    return of("PUT", pathTemplate, pathParameters);
  }

  /** See {@link #of}. */
  public static RestRequest patch(String pathTemplate, Object... pathParameters) {
    return of("PATCH", pathTemplate, pathParameters);
  }

  /** See {@link #of}. */
  public static RestRequest delete(String pathTemplate, Object... pathParameters) {
    return of("DELETE", pathTemplate, pathParameters);
  }

  /** Appends a query parameter. A name may repeat. */
  public RestRequest withQuery(String name, Object value) {
    return new RestRequest(method, path, appendParameter(query, name, value), headers, body);
  }

  /**
   * Appends a header that is no credential, such as {@code If-Match}. A call fails if it is the
   * service's {@link CallIdHeader}.
   */
  public RestRequest withHeader(String name, Object value) {
    return new RestRequest(method, path, query, appendParameter(headers, name, value), body);
  }

  /** Appends a field to the form body. A name may repeat, or be nested as in {@code a[b]}. */
  public RestRequest withFormField(String name, Object value) {
    return body instanceof Form form
        ? new RestRequest(
            method, path, query, headers, new Form(appendParameter(form.fields, name, value)))
        : withBody(new Form(appendParameter(List.of(), name, value)));
  }

  /** Sets the body to {@code value}, which is written as {@link Codec#json} writes its class. */
  public RestRequest withJson(Object value) {
    return withBody(new Json(Codec.utf8().decode(JsonCodec.encodeRequestBody(value))));
  }

  /** Sets the body, which must not be set yet. */
  public RestRequest withBody(Body newBody) {
    if (body != null) {
      throw new IllegalArgumentException(
          "request %s %s already has a %s body"
              .formatted(method, path, body.getClass().getSimpleName()));
    }
    return new RestRequest(method, path, query, headers, newBody);
  }

  /** Returns the first value of query parameter {@code name}. */
  public Optional<String> findQueryParameter(String name) {
    return findValue(query, name);
  }

  /** Returns the first value of form field {@code name}. */
  public Optional<String> findFormField(String name) {
    return body instanceof Form form ? findValue(form.fields, name) : Optional.empty();
  }

  /** Decodes the JSON body, as a test's fake service does. */
  public <T> T decodeJson(Class<T> type) {
    if (!(body instanceof Json json)) {
      throw new IllegalArgumentException("request " + method + " " + path + " has no JSON body");
    }
    return Codec.json(type).decode(Codec.utf8().encode(json.text));
  }

  private static Optional<String> findValue(List<Map.Entry<String, String>> entries, String name) {
    return entries.stream()
        .filter(entry -> entry.getKey().equals(name))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private static List<Map.Entry<String, String>> appendParameter(
      List<Map.Entry<String, String>> entries, String name, Object value) {
    List<Map.Entry<String, String>> result = new ArrayList<>(entries);
    result.add(Map.entry(name, ParameterText.formatValue(name, value)));
    return result;
  }
}
