package dev.dockslip.api;

import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Recognizes the JSON bodies that cannot be a prefix of a longer one. */
final class JsonDocuments {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final Pattern SEQUENCE_MEDIA_TYPE =
      Pattern.compile("ndjson|jsonl|json-seq|stream\\+json", Pattern.CASE_INSENSITIVE);

  private JsonDocuments() {}

  /** Returns whether the body is exactly one object, array or string, and no more may follow. */
  static boolean isSelfDelimited(ServiceResponse response) {
    if (response.findHeader("Content-Type").filter(SEQUENCE_MEDIA_TYPE.asPredicate()).isPresent()) {
      return false;
    }
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), response.body())) {
      JsonToken firstToken = parser.nextToken();
      return firstToken != null
          && (firstToken.isStructStart() || firstToken == JsonToken.VALUE_STRING)
          && parser.skipChildren().nextToken() == null;
    } catch (JacksonException exception) {
      return false;
    }
  }
}
