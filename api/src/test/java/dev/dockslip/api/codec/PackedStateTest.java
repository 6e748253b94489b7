package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.dockslip.api.Codec;
import dev.dockslip.api.ValueState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** The stored form of state: its bytes, its JSON, and reading it with changed classes. */
class PackedStateTest {
  sealed interface Payment {}

  record Paid(int cents) implements Payment {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record EveryKind(
      boolean a,
      int b,
      long c,
      float d,
      double e,
      Instant f,
      String g,
      String h,
      byte[] i,
      List<LocalTime> j,
      Map<String, Object> k,
      Payment l,
      String omitted) {}

  /** Stored data: never change it. */
  private static final String EVERY_KIND_HEX =
      "f85001010b060de00300e10301e20302e30303e40304e5030c0b05e6030c07e7030c07e8030c08e9030c"
          + "0d0aea030c0e0feb030c100b40747970658ea139c9f80c070101feffffff0300000000000000cdcccc3d"
          + "00000000000000800105000000000000000600000003e904ac2003ff03152231323a30303a3030220303"
          + "78010909312e35300950616964060182b4293f010700000000";

  @Test
  void formatIsFixed() {
    EveryKind value =
        new EveryKind(
            true,
            -2,
            3,
            0.1f,
            -0.0,
            Instant.ofEpochSecond(5, 6),
            "é",
            "€",
            new byte[] {-1},
            List.of(LocalTime.NOON),
            Map.of("x", new BigDecimal("1.50")),
            new Paid(7),
            null);
    byte[] stored = storeValue(value);

    assertThat(HexFormat.of().formatHex(stored)).isEqualTo(EVERY_KIND_HEX);
    assertThat(createCodec(EveryKind.class).decodeStored(stored))
        .usingRecursiveComparison()
        .isEqualTo(value);
    assertThat(VersionedCodec.unpackValue(stored))
        .asString(UTF_8)
        .isEqualTo(
            """
        {"a":true,"b":-2,"c":3,"d":0.1,"e":-0.0,"f":"1970-01-01T00:00:05.000000006Z","g":"é","h":"€",\
        "i":"/w==","j":["12:00:00"],"k":{"x":1.50},"l":{"@type":"Paid","cents":7}}""");
  }

  @Test
  void changedTypeReadsAValueAsItWouldReadItsJson() {
    List<Object> values =
        List.of(
            true,
            7,
            1L << 40,
            5L,
            (short) 3,
            0.1f,
            0.1,
            2.0,
            Double.NaN,
            'c',
            "",
            "12",
            "text",
            "1-2-3-4-5",
            "MONDAY",
            "2030-01-01",
            new BigDecimal("1.50"),
            new BigDecimal("5"),
            BigInteger.TEN.pow(30),
            DayOfWeek.MONDAY,
            Instant.EPOCH,
            LocalDate.EPOCH,
            Duration.ZERO,
            new UUID(1, 2),
            new byte[] {1, 2},
            new Paid(5),
            new Totals(1, 2, "a"));
    List<Class<?>> types = new ArrayList<>(List.of(JsonNode.class));
    values.forEach(value -> types.add(value.getClass()));

    for (Object value : values) {
      byte[] stored = storeValue(value);
      for (Class<?> type : types) {
        assertThat(describeResult(() -> createCodec(type).decodeStored(stored)))
            .as("%s as %s", value, type)
            .isEqualTo(
                describeResult(
                    () -> Codec.strictJson(type).decode(VersionedCodec.unpackValue(stored))));
      }
    }
  }

  record Totals(long count, double sum, String unit) {}

  record Extended(String unit, @JsonAlias("count") int eventCount, double sum, boolean added) {}

  record Reduced(long count, double sum) {}

  @JsonIgnoreProperties("unit")
  record ReducedOnPurpose(long count, double sum) {}

  @Test
  void fieldsCanBeAddedReorderedAndRenamedButNotLost() {
    byte[] stored = storeValue(new Totals(1, 2, "kg"));

    assertThat(createCodec(Extended.class).decodeStored(stored))
        .isEqualTo(new Extended("kg", 1, 2, false));
    assertThat(createCodec(ReducedOnPurpose.class).decodeStored(stored))
        .isEqualTo(new ReducedOnPurpose(1, 2));
    assertThatThrownBy(() -> createCodec(Reduced.class).decodeStored(stored))
        .hasMessageContaining("unit");
  }

  @Test
  void versionsMigrateBetweenPackedAndCustomCodecs() {
    VersionedCodec<Paid> first = createCodec(Paid.class);
    VersionedCodec<Integer> second = first.addVersion(Codec.strictJson(Integer.class), Paid::cents);
    VersionedCodec<String> third = second.addVersion(Codec.utf8(), cents -> cents + " cents");
    byte[] secondStored = second.encodeStored(6, Integer.MAX_VALUE);

    assertThat(third.decodeStored(storeValue(new Paid(5)))).isEqualTo("5 cents");
    assertThat(third.decodeStored(secondStored)).isEqualTo("6 cents");
    assertThat(VersionedCodec.unpackValue(secondStored)).isEqualTo(second.encode(6));
    assertThatThrownBy(() -> createCodec(Integer.class).decodeStored(secondStored))
        .hasMessageContaining("has version 2");
  }

  @Test
  void customCodecReadsPackedStateAsJsonAndKeepsItsOwnBytes() {
    VersionedCodec<byte[]> bytes = VersionedCodec.fromCodec(Codec.bytes());
    byte[] packed = storeValue(new Paid(5));

    assertThat(bytes.decodeStored(packed)).asString(UTF_8).isEqualTo("{\"cents\":5}");
    assertThat(bytes.decodeStored(bytes.encodeStored(packed, Integer.MAX_VALUE))).isEqualTo(packed);
    for (int length = 0; length < packed.length; length++) {
      byte[] truncated = Arrays.copyOf(packed, length);

      assertThat(bytes.decodeStored(truncated)).isEqualTo(truncated);
      assertThatThrownBy(() -> createCodec(Paid.class).decodeStored(truncated))
          .isInstanceOf(RuntimeException.class);
    }
  }

  record Attributes(Map<String, Object> all, Set<String> names) {}

  record MoreAttributes(Map<String, Object> all, Set<String> names, int added) {}

  @Test
  void untypedNumbersKeepTheirClassAndSortedCollectionsStaySorted() {
    Attributes value =
        new Attributes(
            new TreeMap<>(Map.of("a", 5L, "b", new BigDecimal("1.50"), "c", 5, "d", 0.1)),
            new TreeSet<>(Set.of("a")));

    Attributes copy = createCodec(Attributes.class).decodeStored(storeValue(value));

    assertThat(copy).isEqualTo(value);
    assertThat(copy.all()).isInstanceOf(TreeMap.class);
    assertThat(copy.names()).isInstanceOf(TreeSet.class);
    assertThat(createCodec(MoreAttributes.class).decodeStored(storeValue(value)).all())
        .isEqualTo(value.all());
  }

  @Test
  void treeKeepsTheClassesOfItsNumbersWhereJsonWouldNot() {
    JsonNode tree =
        JsonNodeFactory.instance
            .objectNode()
            .put("count", 5L)
            .put("price", new BigDecimal("1.50"))
            .putNull("note");
    VersionedCodec<JsonNode> codec = createCodec(JsonNode.class);

    assertThat(codec.decodeStored(codec.encodeStored(tree, Integer.MAX_VALUE)))
        .isEqualTo(tree)
        .hasToString(tree.toString());
    assertThatThrownBy(() -> codec.encode(tree))
        .hasMessageContainingAll("JsonNode.count", "LongNode");
  }

  @Test
  void propertyNameMayHaveAnyChar() {
    for (int code = 0; code <= Character.MAX_VALUE; code++) {
      String name = "x".repeat(code % 9) + (char) code + "_Z";
      PackedWriter writer = new PackedWriter(0);
      PackedNames.writeName(writer, name);
      PackedReader reader = new PackedReader(writer.toByteArray());

      assertThat(PackedNames.readName(reader)).isEqualTo(name);
      reader.checkEnd();
    }
  }

  @Test
  void changedNumberMovesNoOtherByte() {
    byte[] before = storeValue(new Totals(0, 2, "kg"));
    byte[] after = storeValue(new Totals(-1, 2, "kg"));

    assertThat(after).hasSameSizeAs(before);
    assertThat(IntStream.range(0, after.length).filter(index -> before[index] != after[index]))
        .hasSize(Long.BYTES);
  }

  record Samples(List<Long> all) {}

  @Test
  void valueThatFitsOnlyAsJsonIsStillStored() {
    Samples value = new Samples(Collections.nCopies(100, 1L));
    VersionedCodec<Samples> codec = createCodec(Samples.class);

    assertThat(codec.encodeStored(value, 300)).hasSizeLessThan(300);
    assertThat(codec.decodeStored(codec.encodeStored(value, 300))).isEqualTo(value);
  }

  static final class Dock {
    private boolean isOpen;
    private long closesAt;
    private Set<String> carriers;

    public boolean isOpen() {
      return isOpen;
    }

    public void setOpen(boolean open) {
      isOpen = open;
    }

    public Instant getClosesAt() {
      return Instant.ofEpochSecond(closesAt);
    }

    public void setClosesAt(Instant time) {
      closesAt = time.getEpochSecond();
    }
  }

  @Test
  void stateOfFormat1IsReadWithItsAccessorPropertiesAndItsOrderOfSets() {
    byte[] json =
        """
        {"carriers":["b","a"],"closesAt":"1970-01-01T00:00:09Z","isOpen":true,"open":true}"""
            .getBytes(UTF_8);
    VersionedCodec<Dock> codec = createCodec(Dock.class);

    Dock dock = codec.decodeStored(storeValue(codec.decodeStored(json)));

    assertThat(List.of(dock.isOpen, dock.closesAt)).isEqualTo(List.of(true, 9L));
    assertThat(dock.carriers).containsExactly("a", "b");
  }

  private static String describeResult(Supplier<?> decoding) {
    try {
      return Arrays.deepToString(new Object[] {decoding.get()});
    } catch (RuntimeException undecodable) {
      return "undecodable";
    }
  }

  @SuppressWarnings("unchecked")
  private static <T> byte[] storeValue(T value) {
    return createCodec((Class<T>) value.getClass()).encodeStored(value, Integer.MAX_VALUE);
  }

  private static <T> VersionedCodec<T> createCodec(Class<T> type) {
    return VersionedCodec.fromCodec(ValueState.of("state", type).codec());
  }
}
