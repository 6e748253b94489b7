package dev.dockslip.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Checks and encodes the parts of an HTTP request, so that a value never becomes syntax. */
public final class RequestSyntax {
  /** RFC 9110 recommends that servers accept this length, and few accept much more. */
  private static final int MAX_PATH_LENGTH = 8_000;

  private static final List<String> METHODS = List.of("GET", "POST", "PUT", "PATCH", "DELETE");
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}/]*)}");
  private static final Pattern INVALID_PATH_PART =
      Pattern.compile("[^\\w/.~!$&'()*+,;=:@%-]|%(?!\\p{XDigit}{2})");
  private static final Pattern DOT_SEGMENT = Pattern.compile("/(\\.|%2[eE]){1,2}(?=/|$)");
  private static final Pattern HEADER_NAME = Pattern.compile("[\\w!#$%&'*+.^`|~-]+");
  private static final Pattern HEADER_VALUE = Pattern.compile("[ -~]*");
  private static final Set<String> CREDENTIAL_HEADERS =
      Set.of("authorization", "proxy-authorization", "cookie", "x-api-key", "api-key");
  private static final Set<String> TRANSPORT_HEADERS =
      Set.of("host", "connection", "content-length", "transfer-encoding", "expect", "upgrade");
  private static final JsonFactory JSON = new JsonFactory();

  private RequestSyntax() {}

  public static void checkMethod(String method, boolean hasBody) {
    if (!METHODS.contains(method)) {
      throw new IllegalArgumentException("method '" + method + "' must be one of " + METHODS);
    }
    if (hasBody && method.equals("GET")) {
      throw new IllegalArgumentException("a GET request cannot have a body; use withQuery");
    }
  }

  /** Rejects a path that is malformed, or that a server would resolve to one outside its prefix. */
  public static void checkPath(String path) {
    if (path.length() > MAX_PATH_LENGTH) {
      throw new IllegalArgumentException(
          "the path has %d characters; the limit is %d".formatted(path.length(), MAX_PATH_LENGTH));
    }
    if (!path.isEmpty() && !path.startsWith("/")) {
      throw new IllegalArgumentException(
          "path '" + path + "' must start with '/'; it is appended to the endpoint's URI");
    }
    var invalidPart = INVALID_PATH_PART.matcher(path);
    if (invalidPart.find()) {
      throw new IllegalArgumentException(
          "path '%s' contains '%s'; pass values as path parameters or with withQuery"
              .formatted(path, invalidPart.group()));
    }
    if (DOT_SEGMENT.matcher(path).find()) {
      throw new IllegalArgumentException("path '" + path + "' must have no segment '.' or '..'");
    }
  }

  public static String expandPath(String template, Object... parameters) {
    long placeholderCount = PLACEHOLDER.matcher(template).results().count();
    if (placeholderCount != parameters.length) {
      throw new IllegalArgumentException(
          "path template '%s' has %d placeholders, but got %d parameters"
              .formatted(template, placeholderCount, parameters.length));
    }
    Iterator<Object> remaining = Arrays.asList(parameters).iterator();
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(placeholder -> encodePathParameter(placeholder.group(1), remaining.next()));
  }

  public static List<Map.Entry<String, String>> copyParameters(
      String kind, List<Map.Entry<String, String>> parameters) {
    for (Map.Entry<String, String> parameter : parameters) {
      if (parameter.getKey().isEmpty()) {
        throw new IllegalArgumentException("the name of a " + kind + " is empty");
      }
      checkText("the name of a " + kind, parameter.getKey());
      checkText(kind + " '" + parameter.getKey() + "'", parameter.getValue());
    }
    return parameters.stream().map(Map.Entry::copyOf).toList();
  }

  public static void checkHeader(String name, String value) {
    String lowerCaseName = name.toLowerCase(Locale.ROOT);
    if (!HEADER_NAME.matcher(name).matches() || TRANSPORT_HEADERS.contains(lowerCaseName)) {
      throw new IllegalArgumentException("'" + name + "' is not a header that a request can set");
    }
    if (CREDENTIAL_HEADERS.contains(lowerCaseName)) {
      throw new IllegalArgumentException(
          "header '" + name + "' would be journaled; set credentials on ServiceEndpoint.Http");
    }
    checkHeaderValue(name, value);
  }

  public static void checkHeaderValue(String name, String value) {
    if (!HEADER_VALUE.matcher(value).matches() || !value.equals(value.strip())) {
      throw new IllegalArgumentException(
          "the value of header '" + name + "' must be printable ASCII without surrounding spaces");
    }
  }

  public static void checkText(String description, String text) {
    try {
      Codec.utf8().encode(text);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(description + ": " + exception.getMessage(), exception);
    }
  }

  public static void checkJson(String text) {
    try (JsonParser parser =
        JSON.createParser(ObjectReadContext.empty(), Codec.utf8().encode(text))) {
      if (parser.nextToken() == null || parser.skipChildren().nextToken() != null) {
        throw new IllegalArgumentException("the JSON body must be exactly one value");
      }
    } catch (JacksonException exception) {
      throw new IllegalArgumentException(
          "the JSON body is malformed: " + exception.getOriginalMessage(), exception);
    }
  }

  /** Returns a query string, or the body of a form. */
  public static String encodeParameters(List<Map.Entry<String, String>> parameters) {
    return parameters.stream()
        .map(entry -> encodeComponent(entry.getKey()) + "=" + encodeComponent(entry.getValue()))
        .collect(Collectors.joining("&"));
  }

  /** A space becomes {@code %20}, which paths, queries and forms all read as a space. */
  public static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private static String encodePathParameter(String name, @Nullable Object value) {
    String text = ParameterText.formatValue(name, value);
    checkText("path parameter '" + name + "'", text);
    if (text.isEmpty()) {
      throw new IllegalArgumentException("path parameter '" + name + "' is empty");
    }
    return encodeComponent(text);
  }
}
