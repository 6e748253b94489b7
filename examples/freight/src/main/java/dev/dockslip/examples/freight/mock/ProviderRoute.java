package dev.dockslip.examples.freight.mock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLDecoder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The requests of the freight application, in the formats of the providers that it would use. */
enum ProviderRoute {
  MESSAGES(ServiceName.TEXTS, "/2010-04-01/Accounts/(.+)/Messages\\.json", 201),
  PAYMENT_INTENTS(ServiceName.PAYMENTS, "/v1/payment_intents", 200),
  BOOKINGS(ServiceName.DOCKS, "/hubs/([^/]+)/bookings", 201);

  static final String TOKEN_PATH = "/v2/token";

  private static final String ACCESS_TOKEN = "mock-access-token";

  final ServiceName service;
  final int successStatus;
  private final Pattern path;

  ProviderRoute(ServiceName service, String path, int successStatus) {
    this.service = service;
    this.path = Pattern.compile(path);
    this.successStatus = successStatus;
  }

  static @Nullable ProviderRoute findRoute(String uri) {
    for (ProviderRoute route : values()) {
      if (route.path.matcher(uri).matches()) {
        return route;
      }
    }
    return null;
  }

  /** Answers a client credentials grant, or returns null if it has other credentials. */
  static @Nullable String issueToken(FullHttpRequest request) {
    ObjectNode grant = parseForm(request);
    return grant.path("grant_type").asString("").equals("client_credentials")
            && grant.path("client_id").asString("").equals("mock-client")
            && grant.path("client_secret").asString("").equals("mock-secret")
        ? "{\"access_token\":\"%s\",\"token_type\":\"Bearer\",\"expires_in\":3600}"
            .formatted(ACCESS_TOKEN)
        : null;
  }

  boolean isAuthorized(FullHttpRequest request) {
    String authorization = request.headers().get("Authorization", "");
    return switch (this) {
      case MESSAGES -> authorization.equals("Bearer " + ACCESS_TOKEN);
      case PAYMENT_INTENTS -> authorization.equals("Bearer mock-api-key");
      case BOOKINGS -> true;
    };
  }

  /** Returns the parameters of {@code request} as the JSON object that is logged. */
  String collectParameters(FullHttpRequest request) {
    Matcher matcher = path.matcher(request.uri());
    if (this != BOOKINGS || !matcher.matches()) {
      return parseForm(request).toString();
    }
    return JsonMapper.shared()
        .readValue(request.content().toString(UTF_8), ObjectNode.class)
        .put("hub_id", URLDecoder.decode(matcher.group(1), UTF_8))
        .toString();
  }

  /** Converts the logged {@code response} to the provider's form. */
  String formatResponse(String response) {
    return this == MESSAGES ? response.replace("\"id\"", "\"sid\"") : response;
  }

  private static ObjectNode parseForm(FullHttpRequest request) {
    ObjectNode fields = JsonMapper.shared().createObjectNode();
    new QueryStringDecoder(request.content().toString(UTF_8), /* hasPath= */ false)
        .parameters()
        .forEach((name, values) -> fields.put(name, values.getFirst()));
    return fields;
  }
}
