package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.journal.PayloadJson;
import tools.jackson.databind.util.RawValue;

/** Codecs that decode any output's payloads to values that {@link Json#encode} embeds. */
final class PayloadCodecs {
  /** Reformats JSON without line breaks, which would split a server-sent event. */
  static final Codec<Object> SINGLE_LINE = Codec.of(Json::encode, PayloadJson::convertToJson);

  /** Copies valid JSON with its white space, since a page has up to 4 MiB of payloads. */
  static final Codec<Object> VERBATIM = Codec.of(Json::encode, PayloadCodecs::decodeVerbatim);

  private PayloadCodecs() {}

  private static Object decodeVerbatim(byte[] payload) {
    return PayloadJson.isJson(payload)
        ? new RawValue(new String(payload, UTF_8))
        : PayloadJson.convertToJson(payload);
  }
}
