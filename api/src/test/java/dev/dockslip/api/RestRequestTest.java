package dev.dockslip.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.dockslip.api.rest.ParameterText;
import dev.dockslip.api.rest.RestEnvelope;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RestRequestTest {
  private static final List<String> FRAGMENTS =
      List.of(
          "a", "/", "?", "#", "&", "=", "+", " ", "%2F", "$1", "\\", "\"", "{x}", "\r\n", "ü",
          "🚚");

  record Slot(String dock, int palletCount) {}

  /** A replay compares these bytes with the journal, so they must never change. */
  @Test
  void journaledFormIsStable() {
    RestRequest request = RestRequest.put("/hubs/{hub}/slots/{slot}", "a/b", 7);

    assertThat(encode(request.withQuery("k", true).withQuery("k", new BigDecimal("1E+3"))))
        .isEqualTo(
            """
            {"$rest":"PUT","path":"/hubs/a%2Fb/slots/7","query":{"k":"true","k":"1000"}}""");
    assertThat(encode(request.withHeader("If-Match", "*").withJson(new Slot("D", 2))))
        .endsWith(
            """
            "headers":{"If-Match":"*"},"json":{"dock":"D","palletCount":2}}""");
    assertThat(encode(request.withJson(Map.of("b", 1, "a", List.of(2)))))
        .endsWith(",\"json\":{\"a\":[2],\"b\":1}}");
    assertThat(encode(request.withFormField("a[b]", "c d")))
        .endsWith(",\"form\":{\"a[b]\":\"c d\"}}");
  }

  static List<Arguments> listWireForms() {
    OffsetDateTime time = OffsetDateTime.parse("2027-01-31T14:05:00+01:00");
    return List.of(
        Arguments.of(time, "2027-01-31T14:05:00+01:00"),
        Arguments.of(time.plusNanos(500_000_000), "2027-01-31T14:05:00.500+01:00"),
        Arguments.of(
            time.atZoneSameInstant(ZoneId.of("Europe/Paris")), "2027-01-31T14:05:00+01:00"),
        Arguments.of(time.atZoneSameInstant(ZoneId.of("UTC")), "2027-01-31T13:05:00Z"),
        Arguments.of(time.atZoneSameInstant(ZoneId.of("GMT-05:00")), "2027-01-31T08:05:00-05:00"),
        Arguments.of(time.toLocalDateTime(), "2027-01-31T14:05:00"),
        Arguments.of(time.toOffsetTime(), "14:05:00+01:00"),
        Arguments.of(time.toLocalTime(), "14:05:00"),
        Arguments.of(time.toInstant(), "2027-01-31T13:05:00Z"),
        Arguments.of(time.getOffset(), "+01:00"),
        Arguments.of(12_500_000.0, "12500000"),
        Arguments.of(-0.0001, "-0.0001"),
        Arguments.of(1250.0, "1250.0"),
        Arguments.of(1.5e10f, "15000000000"));
  }

  @ParameterizedTest
  @MethodSource("listWireForms")
  void parameterHasItsStandardFormAndMatchesItsEarlierOne(Object value, String expected) {
    RestRequest request = createRequestWith(value);

    assertThat(request).isEqualTo(createRequestWith(expected));
    assertThat(ParameterText.matchesToStringForm(request, createRequestWith(value.toString())))
        .isTrue();
    assertThat(ParameterText.matchesToStringForm(request, createRequestWith("1" + value)))
        .isFalse();
  }

  private static RestRequest createRequestWith(Object value) {
    return RestRequest.post("/a/{id}.json", value)
        .withQuery("q", value)
        .withHeader("H", value)
        .withFormField("f", value);
  }

  @Test
  void anyTextSurvivesInEveryPart() {
    Random random = new Random(37);
    for (int round = 0; round < 500; round++) {
      StringBuilder builder = new StringBuilder();
      random
          .ints(1 + random.nextInt(8), 0, FRAGMENTS.size())
          .forEach(index -> builder.append(FRAGMENTS.get(index)));
      String text = builder.toString();
      RestRequest request = RestRequest.post("/a/{id}/b", text).withQuery(text, text);

      assertThat(request.path().split("/", -1))
          .extracting(segment -> URLDecoder.decode(segment, UTF_8))
          .containsExactly("", "a", text, "b");
      assertThat(request.withJson(new Slot(text, 1)).decodeJson(Slot.class).dock()).isEqualTo(text);
      for (RestRequest variant :
          List.of(
              request,
              request.withFormField(text, text).withFormField(text, ""),
              request.withJson(new Slot(text, 1)),
              request.withJson(text),
              request.withBody(new RestRequest.Json(" 1.50 ")),
              request.withBody(new RestRequest.Text("text/plain", text)))) {
        assertThat(RestEnvelope.tryDecode(RestEnvelope.CODEC.encode(variant))).isEqualTo(variant);
      }
    }
  }

  @Test
  void invalidPartIsNamed() {
    RestRequest post = RestRequest.post("/a");
    assertRefused(() -> RestRequest.get("/a/{id}"), "1 placeholders, but got 0");
    assertRefused(() -> RestRequest.get("/a/{id}", ""), "'id' is empty");
    assertRefused(() -> RestRequest.get("/a/{id}/b", ".."), "no segment '.' or '..'");
    assertRefused(() -> RestRequest.get("/a/{id}", "\ud800"), "'id': the text has an unpaired");
    assertRefused(() -> RestRequest.get("/a/{id}", "x".repeat(8_000)), "the limit is 8000");
    assertRefused(() -> RestRequest.get("https://example.invalid/a"), "must start with '/'");
    assertRefused(() -> RestRequest.get("/a?b=c"), "contains '?'");
    assertRefused(() -> RestRequest.of("CONNECT", "/a"), "method 'CONNECT'");
    assertRefused(() -> RestRequest.get("/a").withFormField("b", 1), "cannot have a body");
    assertRefused(() -> post.withQuery("b", new Object()), "'b' is a java.lang.Object");
    assertRefused(() -> post.withJson(1).withFormField("b", 1), "already has a Json body");
    assertRefused(() -> post.withBody(new RestRequest.Json("1,\"a\":2")), "JSON body");
    assertRefused(() -> post.withHeader("authorization", "x"), "would be journaled");
    assertRefused(() -> post.withHeader("Content-Length", 1), "not a header");
    assertRefused(() -> post.withHeader("A", "b\r\nC: d"), "printable ASCII");
  }

  @Test
  void plainBodyIsNeverTakenForAnEnvelope() {
    byte[] body = RestEnvelope.CODEC.encode(RestRequest.delete("/holds"));
    for (int depth = 0; depth < 3; depth++) {
      byte[] escaped = RestEnvelope.escapeBody(body);
      assertThat(RestEnvelope.tryDecode(escaped)).isNull();
      assertThat(RestEnvelope.unescapeBody(escaped)).isEqualTo(body);
      body = escaped;
    }
  }

  private static String encode(RestRequest request) {
    return new String(RestEnvelope.CODEC.encode(request), UTF_8);
  }

  private static void assertRefused(ThrowingCallable action, String expectedText) {
    assertThatIllegalArgumentException().isThrownBy(action).withMessageContaining(expectedText);
  }
}
