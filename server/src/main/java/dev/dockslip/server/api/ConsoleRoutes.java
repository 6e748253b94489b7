package dev.dockslip.server.api;

import dev.dockslip.server.Resources;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The web console's files. They hold no data, which the page reads from the API with a token. */
final class ConsoleRoutes {
  private static final List<String> MODULES =
      List.of(
          "main",
          "api",
          "calls",
          "chart",
          "commands",
          "elements",
          "failures",
          "format",
          "key",
          "keys",
          "maps",
          "navigation",
          "overview",
          "pointing",
          "polling",
          "record",
          "search");

  /** Forbids other hosts, inline code, framing, and assigning a string to a sink of markup. */
  private static final Map<String, String> HEADERS =
      Map.of(
          "content-security-policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'");

  private ConsoleRoutes() {}

  static List<Route> createRoutes() {
    return Stream.concat(
            Stream.of(
                createRoute("/", "index.html", "text/html"),
                createAssetRoute("console.css", "text/css"),
                createAssetRoute("icon.svg", "image/svg+xml")),
            MODULES.stream().map(module -> createAssetRoute(module + ".js", "text/javascript")))
        .toList();
  }

  private static Route createAssetRoute(String fileName, String mediaType) {
    return createRoute("/console/" + fileName, fileName, mediaType);
  }

  private static Route createRoute(String path, String fileName, String mediaType) {
    CompletableFuture<ApiResponse> response =
        CompletableFuture.completedFuture(
            new ApiResponse.Content(
                200,
                mediaType + "; charset=utf-8",
                HEADERS,
                Resources.readBytes("console/" + fileName)));
    return Route.get(path, Role.PUBLIC).handleRequest(_ -> response);
  }
}
