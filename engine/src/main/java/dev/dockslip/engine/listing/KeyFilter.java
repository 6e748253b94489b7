package dev.dockslip.engine.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Attribute;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.key.KeyIndex;
import dev.dockslip.engine.key.SortableValues;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.KeyScan;
import dev.dockslip.storage.state.RowKeys;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Conditions on attributes, such as {@code carrier = "Smith and Sons" and weight >= 100}. The index
 * of the first attribute is scanned, and the others are checked in each key's main row.
 */
final class KeyFilter {
  private static final int MAX_LENGTH = 4096;

  private static final Pattern CONDITION =
      Pattern.compile(
          "\\s*+([A-Za-z0-9._-]++)\\s*+(<=|>=|<|>|=)\\s*+(\"(?:[^\"\\\\]++|\\\\.)*+\"|[^\\s\"'<>=][^\\s\"]*+)(\\s++(?i:and)\\s|\\s*+\\z)");

  /** Follows a value, and so sorts after every position that has that value. */
  private static final int AFTER_VALUE = 0xFF;

  /** The positions of an attribute's index from {@code start} to {@code end}, exclusive. */
  record Range(String attribute, byte[] start, byte[] end) {
    private Range intersect(Range other) {
      return new Range(
          attribute,
          RowKeys.getGreaterKey(start, other.start),
          Arrays.compareUnsigned(end, other.end) < 0 ? end : other.end);
    }

    boolean contains(byte[] position) {
      return Arrays.compareUnsigned(position, start) >= 0
          && Arrays.compareUnsigned(position, end) < 0;
    }
  }

  private final List<Range> ranges;

  private KeyFilter(List<Range> ranges) {
    this.ranges = ranges;
  }

  /**
   * Parses the filter of {@code scan}, or throws a {@link RequestException} that names its error.
   */
  static KeyFilter parseFilter(LeaderContext context, KeyScan scan) {
    Map<String, Range> ranges = new LinkedHashMap<>();
    RequestException.validate(
        () -> {
          context.checkKeyType(scan.keyType());
          if (scan.filter().isEmpty()) {
            ranges.put(
                KeyIndex.ALL_KEYS,
                new Range(
                    KeyIndex.ALL_KEYS, scan.getFirstPosition(), new byte[] {(byte) AFTER_VALUE}));
          } else {
            addConditions(
                scan,
                requireNonNull(context.application().keyTypes().get(scan.keyType())).attributes(),
                ranges);
          }
        });
    return new KeyFilter(List.copyOf(ranges.values()));
  }

  Range getScannedRange() {
    return ranges.getFirst();
  }

  boolean needsMainRows() {
    return ranges.size() > 1;
  }

  /** Checks the conditions that {@link #getScannedRange} does not cover. */
  boolean matchesData(KeyData data) {
    for (Range range : ranges.subList(1, ranges.size())) {
      byte[] stored = data.getValue(Attribute.VALUE_NAME_PREFIX + range.attribute());
      if (stored == null || !range.contains(SortableValues.encodeValue(stored))) {
        return false;
      }
    }
    return true;
  }

  private static void addConditions(
      KeyScan scan, Map<String, Attribute<?>> attributes, Map<String, Range> ranges) {
    String filter = scan.filter();
    Limits.checkSize("the filter", filter.getBytes(UTF_8).length, MAX_LENGTH);
    Matcher matcher = CONDITION.matcher(filter);
    for (boolean hasMore = true; hasMore; matcher.region(matcher.end(), filter.length())) {
      if (!matcher.lookingAt()) {
        throw new IllegalArgumentException(
            "the filter is invalid at '%s'; expected ATTRIBUTE, one of = < <= > >=, and VALUE, with 'and' between conditions and double quotes around a value with spaces"
                .formatted(filter.substring(matcher.regionStart())));
      }
      Attribute<?> attribute = attributes.get(matcher.group(1));
      if (attribute == null) {
        throw new IllegalArgumentException(
            "key type '%s' has no attribute '%s'; it has %s"
                .formatted(scan.keyType(), matcher.group(1), attributes.keySet()));
      }
      ranges.merge(
          attribute.name(),
          createRange(attribute, matcher.group(2), matcher.group(3)),
          Range::intersect);
      hasMore = !matcher.group(4).isBlank();
    }
  }

  private static <T> Range createRange(Attribute<T> attribute, String operator, String literal) {
    byte[] value = SortableValues.encodeValue(attribute.encodeValue(attribute.parseValue(literal)));
    byte[] afterValue = new ByteWriter().writeRaw(value).writeByte(AFTER_VALUE).toByteArray();
    // Values that an earlier deployment has stored with another type match nothing.
    byte[] typeStart = {value[0]};
    byte[] typeEnd = {(byte) (value[0] + 1)};
    return switch (operator) {
      case "<" -> new Range(attribute.name(), typeStart, value);
      case "<=" -> new Range(attribute.name(), typeStart, afterValue);
      case ">" -> new Range(attribute.name(), afterValue, typeEnd);
      case ">=" -> new Range(attribute.name(), value, typeEnd);
      default -> new Range(attribute.name(), value, afterValue);
    };
  }
}
