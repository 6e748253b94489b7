package dev.dockslip.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import dev.dockslip.server.metrics.NodeMetrics;
import dev.dockslip.server.security.LoopbackSecurity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The OpenAPI document against the routes. {@link ApiClient} checks responses against it. */
class OpenApiTest {
  private record Operation(
      String method,
      String path,
      String role,
      Set<String> pathParameters,
      Set<String> queryParameters,
      Set<String> mediaTypes) {}

  @Test
  void documentDescribesExactlyTheRoutes() throws IOException {
    Application application =
        new ScriptedApplication()
            .createApplication(
                Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, "http://127.0.0.1"));
    List<Operation> documented = new ArrayList<>();
    OpenApiDocument.ROOT
        .get("paths")
        .forEachEntry(
            (path, item) ->
                item.forEachEntry(
                    (method, operation) -> documented.add(readOperation(method, path, operation))));

    try (NodeMetrics metrics = new NodeMetrics(() -> true, () -> false);
        HttpApi api =
            new HttpApi(1, () -> application, () -> true, metrics, new LoopbackSecurity())) {
      assertThat(
              api.getRoutes().stream()
                  .filter(
                      route ->
                          route.role() != Role.PUBLIC
                              || OpenApiDocument.ROOT.get("paths").has(route.path()))
                  .map(OpenApiTest::describeRoute))
          .containsExactlyInAnyOrderElementsOf(documented);
    }
  }

  @Test
  void everyReferenceResolves() {
    assertThat(OpenApiDocument.ROOT.findValuesAsString("$ref"))
        .isNotEmpty()
        .allMatch(reference -> OpenApiDocument.ROOT.at(reference.substring(1)).isObject());
  }

  private static Operation describeRoute(Route route) {
    return new Operation(
        route.method().name().toLowerCase(Locale.ROOT),
        route.path(),
        route.role().name().toLowerCase(Locale.ROOT),
        Pattern.compile("\\{(\\w+)}")
            .matcher(route.path())
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.toSet()),
        Set.copyOf(route.queryParameters()),
        Set.copyOf(route.mediaTypes()));
  }

  private static Operation readOperation(String method, String path, JsonNode operation) {
    return new Operation(
        method,
        path,
        operation.get("x-role").asString(),
        readParameters(operation, "path"),
        readParameters(operation, "query"),
        Set.copyOf(operation.at("/requestBody/content").propertyNames()));
  }

  private static Set<String> readParameters(JsonNode operation, String location) {
    return operation
        .path("parameters")
        .valueStream()
        .map(OpenApiDocument::resolveReference)
        .filter(parameter -> parameter.get("in").asString().equals(location))
        .map(parameter -> parameter.get("name").asString())
        .collect(Collectors.toSet());
  }
}
