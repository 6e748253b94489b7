package dev.dockslip.api.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.RestRequest;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The wire form of a parameter's value: numbers without an exponent, and times as in RFC 3339. */
public final class ParameterText {
  private static final Pattern EXPONENT_FORM = Pattern.compile("\\d\\.\\d{1,17}E-?\\d{1,3}");
  private static final Pattern TIME_WITHOUT_SECONDS =
      Pattern.compile("(?<![\\d:+-])\\d\\d:\\d\\d(?![\\d:])");
  private static final Pattern ZONE_NAME = Pattern.compile("(?<=Z|:\\d\\d)\\[[\\w/:+~.-]+]");

  private static final ThreadLocal<Boolean> USES_TO_STRING = ThreadLocal.withInitial(() -> false);

  private ParameterText() {}

  /** Runs {@code action} with the form that a node of data format 4 needs to replay a request. */
  public static <R> R runLikeFormat4(Supplier<R> action) {
    boolean previous = USES_TO_STRING.get();
    USES_TO_STRING.set(true);
    try {
      return action.get();
    } finally {
      USES_TO_STRING.set(previous);
    }
  }

  /** Accepts only the types whose text is the same in every replay. */
  public static String formatValue(String name, @Nullable Object value) {
    if (value instanceof BigDecimal number) {
      return number.toPlainString();
    } else if ((value instanceof Number || value instanceof TemporalAccessor)
        && USES_TO_STRING.get()) {
      return value.toString();
    } else if (value instanceof Double || value instanceof Float) {
      return expandExponents(value.toString());
    } else if (value instanceof ZonedDateTime time) {
      return addSeconds(time.toOffsetDateTime().toString());
    } else if (value instanceof OffsetDateTime
        || value instanceof LocalDateTime
        || value instanceof OffsetTime
        || value instanceof LocalTime) {
      return addSeconds(value.toString());
    } else if (value instanceof CharSequence
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof Enum<?>
        || value instanceof UUID
        || value instanceof TemporalAccessor) {
      return value.toString();
    }
    throw new IllegalArgumentException(
        "parameter '%s' is %s; expected a string, number, boolean, enum, UUID or java.time value"
            .formatted(name, value == null ? "null" : "a " + value.getClass().getName()));
  }

  /**
   * Returns whether {@code journaled} is {@code request} with the {@code toString} of its numbers
   * and times, which the journals of data format 4 can hold.
   */
  public static boolean matchesToStringForm(RestRequest request, RestRequest journaled) {
    return request.method().equals(journaled.method())
        && matchesPath(request.path().split("/", -1), journaled.path().split("/", -1))
        && matchesParameters(request.query(), journaled.query())
        && matchesParameters(request.headers(), journaled.headers())
        && ((request.body() instanceof RestRequest.Form form
                && journaled.body() instanceof RestRequest.Form journaledForm)
            ? matchesParameters(form.fields(), journaledForm.fields())
            : Objects.equals(request.body(), journaled.body()));
  }

  /** Like {@link #matchesToStringForm}, but in {@link #runLikeFormat4} the roles can be swapped. */
  public static boolean matchesOtherForm(RestRequest request, RestRequest journaled) {
    return matchesToStringForm(request, journaled)
        || (USES_TO_STRING.get()
            && matchesToStringForm(/* request= */ journaled, /* journaled= */ request));
  }

  private static boolean matchesPath(String[] segments, String[] journaled) {
    return segments.length == journaled.length
        && IntStream.range(0, segments.length)
            .allMatch(
                index ->
                    matchesText(decodeSegment(segments[index]), decodeSegment(journaled[index])));
  }

  private static String decodeSegment(String segment) {
    return URLDecoder.decode(segment.replace("+", "%2B"), UTF_8);
  }

  private static boolean matchesParameters(
      List<Map.Entry<String, String>> parameters, List<Map.Entry<String, String>> journaled) {
    return parameters.size() == journaled.size()
        && IntStream.range(0, parameters.size())
            .allMatch(
                index ->
                    parameters.get(index).getKey().equals(journaled.get(index).getKey())
                        && matchesText(
                            parameters.get(index).getValue(), journaled.get(index).getValue()));
  }

  private static boolean matchesText(String text, String journaled) {
    return text.equals(journaled)
        || text.equals(addSeconds(expandExponents(ZONE_NAME.matcher(journaled).replaceAll(""))));
  }

  private static String expandExponents(String text) {
    return EXPONENT_FORM
        .matcher(text)
        .replaceAll(match -> new BigDecimal(match.group()).stripTrailingZeros().toPlainString());
  }

  private static String addSeconds(String text) {
    return TIME_WITHOUT_SECONDS.matcher(text).replaceAll("$0:00");
  }
}
