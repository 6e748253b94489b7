package dev.dockslip.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Checks responses against the parts of JSON Schema that the document uses. */
final class OpenApiDocument {
  static final JsonNode ROOT =
      ApiClient.JSON.readTree(HttpApi.class.getResourceAsStream("openapi.json"));

  private OpenApiDocument() {}

  static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? ROOT.at(node.get("$ref").asString().substring(1)) : node;
  }

  static void checkResponse(String method, String path, ApiClient.Answer answer) {
    String mediaType = answer.headers().firstValue("Content-Type").orElseThrow();
    ROOT.get("paths")
        .forEachEntry(
            (template, item) -> {
              JsonNode responses = item.path(method.toLowerCase(Locale.ROOT)).path("responses");
              if (mediaType.endsWith("json")
                  && responses.isObject()
                  && path.matches(template.replaceAll("\\{\\w+}", "[^/?]+") + "(\\?.*)?")) {
                JsonNode response =
                    responses.required(
                        answer.status() < 400 ? Integer.toString(answer.status()) : "default");
                checkValue(
                    template,
                    answer.getJson(),
                    resolveReference(response).get("content").required(mediaType).get("schema"));
              }
            });
  }

  private static void checkValue(String location, JsonNode value, JsonNode reference) {
    JsonNode schema = resolveReference(reference);
    if (schema.has("type")) {
      String type = value.isIntegralNumber() ? "integer" : value.getNodeType().name();
      JsonNode types = schema.get("type");
      assertThat((types.isArray() ? types.valueStream() : Stream.of(types)).map(JsonNode::asString))
          .as(location)
          .contains(type.toLowerCase(Locale.ROOT));
    }
    if (schema.has("enum")) {
      assertThat(schema.get("enum")).as(location).contains(value);
    }
    schema
        .path("required")
        .forEach(name -> assertThat(value.propertyNames()).as(location).contains(name.asString()));
    value.forEachEntry(
        (name, field) ->
            checkValue(location + "." + name, field, schema.path("properties").path(name)));
    if (value.isArray()) {
      value.forEach(element -> checkValue(location + "[]", element, schema.path("items")));
    }
  }
}
