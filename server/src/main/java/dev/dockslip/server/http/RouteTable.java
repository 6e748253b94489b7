package dev.dockslip.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Finds the route of a request, and checks the request's head against it. */
final class RouteTable {
  /**
   * A request that may proceed.
   *
   * @param authorization repeats the request's authorization, and throws {@link Problem} if it
   *     fails
   */
  record Match(Route route, ApiRequest request, Runnable authorization) {}

  private record Template(Route route, List<String> segments) {}

  private final List<Template> templates;
  private final Authorizer authorizer;

  RouteTable(List<Route> routes, Authorizer authorizer) {
    templates = routes.stream().map(route -> new Template(route, splitPath(route.path()))).toList();
    this.authorizer = authorizer;
  }

  /** Throws {@link Problem} or {@link IllegalArgumentException} if {@code head} is refused. */
  Match matchRequest(HttpRequest head) {
    QueryStringDecoder uri = new QueryStringDecoder(head.uri());
    List<String> segments = splitPath(uri.rawPath());
    Template template = findTemplate(head.method(), uri.rawPath(), segments);
    Route route = template.route();
    Runnable authorization = authorizer.authorizeRequest(head.headers(), route.role());
    Map<String, String> parameters = decodeQuery(route, uri.rawQuery());
    for (int index = 0; index < segments.size(); index++) {
      String segment = template.segments().get(index);
      if (isParameter(segment)) {
        parameters.put(
            segment.substring(1, segment.length() - 1),
            decodeComponent(segments.get(index).replace("+", "%2B")));
      }
    }
    return new Match(
        route,
        new ApiRequest(parameters, head.headers(), checkMediaType(route, head)),
        authorization);
  }

  private Template findTemplate(HttpMethod method, String path, List<String> segments) {
    HttpMethod routeMethod = method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method;
    List<String> allowedMethods = new ArrayList<>();
    for (Template template : templates) {
      if (matchesPath(template.segments(), segments)) {
        HttpMethod candidate = template.route().method();
        if (candidate.equals(routeMethod)) {
          return template;
        }
        allowedMethods.add(candidate.equals(HttpMethod.GET) ? "GET, HEAD" : candidate.name());
      }
    }
    if (allowedMethods.isEmpty()) {
      throw new Problem(ProblemType.NOT_FOUND, "no route matches " + path + "; see /openapi.json");
    }
    String allowed = String.join(", ", allowedMethods);
    throw new Problem(
            ProblemType.METHOD_NOT_ALLOWED, "the method is " + method + "; expected " + allowed)
        .addHeader("allow", allowed);
  }

  private static boolean matchesPath(List<String> template, List<String> segments) {
    if (template.size() != segments.size()) {
      return false;
    }
    for (int index = 0; index < segments.size(); index++) {
      if (!isParameter(template.get(index)) && !template.get(index).equals(segments.get(index))) {
        return false;
      }
    }
    return true;
  }

  private static Map<String, String> decodeQuery(Route route, String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : query.split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      String[] parts = pair.split("=", 2);
      String name = decodeComponent(parts[0]);
      if (!route.queryParameters().contains(name)) {
        throw new IllegalArgumentException(
            "unknown query parameter '%s'; the route has %s"
                .formatted(name, route.queryParameters()));
      }
      if (parameters.put(name, parts.length == 2 ? decodeComponent(parts[1]) : "") != null) {
        throw new IllegalArgumentException("query parameter '" + name + "' is repeated");
      }
    }
    return parameters;
  }

  /** Refuses malformed UTF-8, because replacement characters would merge distinct keys. */
  private static String decodeComponent(String component) {
    if (!needsDecoding(component)) {
      return component;
    }
    try {
      byte[] bytes = URLDecoder.decode(component, ISO_8859_1).getBytes(ISO_8859_1);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "'" + component + "' is not percent-encoded UTF-8", exception);
    }
  }

  private static boolean needsDecoding(String component) {
    for (int index = 0; index < component.length(); index++) {
      char character = component.charAt(index);
      if (character == '%' || character == '+' || character >= 0x80) {
        return true;
      }
    }
    return false;
  }

  private static String checkMediaType(Route route, HttpRequest head) {
    if (HttpUtil.getContentLength(head, 0L) == 0 && !HttpUtil.isTransferEncodingChunked(head)) {
      return "";
    }
    String mediaType =
        Objects.toString(HttpUtil.getMimeType(head), "").trim().toLowerCase(Locale.ROOT);
    // RFC 6839: a type with this suffix can be processed as JSON.
    if (mediaType.endsWith("+json") && route.mediaTypes().contains(Json.MEDIA_TYPE)) {
      return Json.MEDIA_TYPE;
    }
    if (!route.mediaTypes().contains(mediaType)) {
      throw new Problem(
          ProblemType.UNSUPPORTED_MEDIA_TYPE,
          "header Content-Type is '%s'; expected %s"
              .formatted(
                  mediaType,
                  route.mediaTypes().isEmpty()
                      ? "no body"
                      : String.join(" or ", route.mediaTypes())));
    }
    return mediaType;
  }

  private static boolean isParameter(String segment) {
    return segment.startsWith("{");
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }
}
