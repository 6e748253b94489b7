package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.api.ValueState;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** One example for each way in which Jackson's defaults change a value. */
class ExactValuesTest {
  private static final BigDecimal LONG_DECIMAL = new BigDecimal("12345678901234567.89");

  static class Account {
    private int balance;
    private final List<String> notes = new ArrayList<>();
    int packagePrivate;

    public int getBalance() {
      return Math.max(0, balance);
    }

    public List<String> getNotes() {
      return notes;
    }

    public void setNotes(List<String> added) {
      notes.addAll(added);
      notes.addAll(added);
    }
  }

  static final class Savings extends Account {
    int rate = 3;
  }

  record Customer(List<Account> accounts) {}

  @Test
  void fieldsBypassAccessors() {
    Account account = new Account();
    account.balance = -500;
    account.notes.add("x");
    account.packagePrivate = 7;

    for (Account copy : copyWithEachCodec(Account.class, account)) {
      assertThat(List.of(copy.balance, copy.notes, copy.packagePrivate))
          .isEqualTo(List.of(-500, List.of("x"), 7));
    }
  }

  @Test
  void subclassIsRefused() {
    assertRefused(Account.class, new Savings(), "Account", "Savings");
    assertRefused(
        Customer.class,
        new Customer(List.of(new Account(), new Savings())),
        "Customer.accounts[1]",
        "declared");
  }

  sealed interface Payment {}

  record Paid(int cents) implements Payment {}

  sealed interface Unpaid extends Payment {}

  record Refunded(int cents) implements Unpaid {}

  record Open() implements Unpaid {}

  enum Waived implements Payment {
    GOODWILL
  }

  record Invoice(Payment payment, Set<Payment> history, Map<String, Unpaid> byItem, Paid deposit) {}

  @Test
  void sealedInterfaceNeedsNoAnnotation() {
    assertPreserved(Payment.class, new Paid(5));
    assertPreserved(
        Invoice.class,
        new Invoice(
            new Open(),
            Set.of(new Paid(5), new Refunded(5), Waived.GOODWILL),
            Map.of("a", new Refunded(1)),
            new Paid(2)));
  }

  sealed interface Change {
    interface Order {
      record Created() implements Change {}
    }

    interface Parcel {
      record Created() implements Change {}
    }
  }

  record Changes(List<Change> all) {}

  @Test
  void subtypesWithTheSameNameAreRefused() {
    assertRefused(
        Changes.class,
        new Changes(List.of(new Change.Order.Created(), new Change.Parcel.Created())),
        "Changes.all",
        "Created");
  }

  record Untyped(Map<String, Object> values, JsonNode tree) {
    Untyped(Object value) {
      this(
          Map.of("amount", value),
          JsonNodeFactory.instance.objectNode().put("amount", LONG_DECIMAL));
    }
  }

  @Test
  void untypedFieldKeepsEveryDigitAndRefusesAnotherClass() {
    assertPreserved(Untyped.class, new Untyped(List.of(LONG_DECIMAL, 0.1, -0.0, 1, 1L << 40, "a")));
    assertRefused(Untyped.class, new Untyped(new Paid(5)), "Untyped.values[amount]", "Paid");
    assertRefused(Untyped.class, new Untyped(Instant.EPOCH), "Untyped.values[amount]", "Instant");
  }

  @Test
  void untypedFieldOfAnOutputHoldsAnyJson() {
    byte[] json =
        Output.of("out", Map.class).codec().encode(Map.of("count", 5L, "paid", new Paid(1)));

    assertThat(json)
        .asString(UTF_8)
        .isEqualTo("{\"count\":5,\"paid\":{\"@type\":\"Paid\",\"cents\":1}}");
  }

  record Prices(Map<BigDecimal, Integer> counts) {}

  record Labels(Map<String, BigDecimal> byName) {}

  record Totals(Map<Paid, Integer> byPayment) {}

  @Test
  void mapKeysSurviveOrAreRefused() {
    assertPreserved(
        Prices.class,
        new Prices(new HashMap<>(Map.of(new BigDecimal("1.5"), 3, new BigDecimal("1.50"), 4))));
    assertRefused(
        Labels.class, new Labels(Map.of("\ud800", BigDecimal.ONE)), "Labels.byName", "urrogate");
    assertRefused(Totals.class, new Totals(Map.of()), "Totals.byPayment", "Paid");
  }

  @Test
  void numberBeyondTheLimitOfEventsIsStoredButNotSent() {
    Labels labels = new Labels(Map.of("a", new BigDecimal("7".repeat(1001))));

    assertThat(copyValue(ValueState.of("state", Labels.class).codec(), labels)).isEqualTo(labels);
    assertRefusedBy(Codec.json(Labels.class), labels, "Labels.byName", "1001");
  }

  @Test
  void behaviorOfAMapIsNotDropped() {
    Map<String, BigDecimal> caseInsensitive = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Map<String, BigDecimal> bounded =
        new LinkedHashMap<>() {
          @Override
          protected boolean removeEldestEntry(Map.Entry<String, BigDecimal> eldest) {
            return size() > 2;
          }
        };

    Map.of(
            "comparator",
            caseInsensitive,
            "CaseInsensitive",
            Collections.unmodifiableMap(caseInsensitive),
            "access order",
            new LinkedHashMap<String, BigDecimal>(4, 1, true),
            "the class",
            bounded)
        .forEach(
            (reason, map) -> assertRefused(Labels.class, new Labels(map), "Labels.byName", reason));
  }

  record Cents(long amount) {
    Cents {
      amount *= 100;
    }
  }

  record Audited(List<String> entries) {
    Audited {
      entries.add("created");
    }
  }

  record Normalized(String code, int level, List<String> tags) {
    Normalized {
      code = code.strip();
      tags = List.copyOf(tags);
    }

    @Override
    public int level() {
      return Math.max(0, level);
    }
  }

  @Test
  void recordConstructorMustBeIdempotent() {
    assertPreserved(Normalized.class, new Normalized(" a ", -1, List.of("b")));
    assertRefused(Cents.class, new Cents(5), "Cents.amount", "another value");
    assertRefused(Audited.class, new Audited(new ArrayList<>()), "Audited.entries", "elements");
  }

  record Secret(String user, @JsonIgnore String token) {}

  record Minute(@JsonFormat(pattern = "HH:mm") LocalTime time) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Sparse(List<String> tags, String note) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Initialized {
    String status = "created";

    @JsonProperty
    public boolean isKnown() {
      return status != null;
    }
  }

  @Test
  void annotationsDropNoData() {
    Initialized cleared = new Initialized();
    cleared.status = null;

    assertRefused(Secret.class, new Secret("a", "b"), "Secret.token", "null");
    assertRefused(Minute.class, new Minute(LocalTime.of(1, 2, 3)), "Minute.time", "another value");
    assertPreserved(Minute.class, new Minute(LocalTime.of(1, 2)));
    assertPreserved(Sparse.class, new Sparse(List.of(), ""));
    assertThat(copyWithEachCodec(Initialized.class, cleared)).allMatch(copy -> copy.status == null);
  }

  static final class Stop {
    final String city;
    boolean isDone;
    Stop next;

    Stop(String city, boolean isDone) {
      this.city = city;
      this.isDone = isDone;
    }
  }

  record Route(List<Stop> stops, Stop current) {}

  @Test
  void classNeedsNoDefaultConstructor() {
    assertThat(copyWithEachCodec(Stop.class, new Stop("Ulm", true)))
        .allMatch(copy -> copy.city.equals("Ulm") && copy.isDone);
  }

  @Test
  void stateRefusesASharedMutableObjectAndEveryCodecACycle() {
    Stop stop = new Stop("Ulm", false);

    assertRefusedBy(
        ValueState.of("route", Route.class).codec(),
        new Route(List.of(stop), stop),
        "Route.current",
        "same mutable");
    stop.next = new Stop("Linz", false);
    stop.next.next = stop;
    assertRefused(Route.class, new Route(List.of(), stop), "Route.current.next.next", "nest");
  }

  static final class Price {
    private int rawCents;

    public int getCents() {
      return Math.max(0, rawCents);
    }

    public void setCents(int cents) {
      rawCents = Math.max(cents, rawCents);
    }
  }

  @Test
  void fieldBehindAGetterIsSentOnlyIfTheGetterLosesData() {
    Codec<Price> codec = Codec.json(Price.class);
    Price price = new Price();
    price.rawCents = 5;

    assertThat(codec.encode(price)).asString(UTF_8).isEqualTo("{\"cents\":5}");
    price.rawCents = -5;
    assertThat(copyValue(codec, price).rawCents).isEqualTo(-5);
  }

  record Scans(Sparse first, Sparse last) {}

  @Test
  void recordsMayShareTheirCollections() {
    Sparse scan = new Sparse(new ArrayList<>(List.of("a")), "b");

    assertPreserved(Scans.class, new Scans(scan, scan));
  }

  static final class Counted {
    static final AtomicInteger INSTANCE_COUNT = new AtomicInteger();

    final Map<String, Object> attributes = new HashMap<>(Map.of("a", List.of(1, 0.5)));
    final Deque<String> queue = new ArrayDeque<>(List.of("a"));
    final Optional<Instant> time = Optional.empty();
    final Invoice invoice =
        new Invoice(new Open(), Set.of(new Paid(1), Waived.GOODWILL), Map.of(), null);
    final Customer customer = new Customer(List.of(new Account()));
    final Normalized normalized = new Normalized("a", 1, List.of("b"));
    final Map<DayOfWeek, Stop[]> stops =
        Map.of(DayOfWeek.MONDAY, new Stop[] {new Stop("Ulm", true)});

    Counted() {
      INSTANCE_COUNT.incrementAndGet();
    }
  }

  @Test
  void ordinaryWriteDecodesNothing() {
    Counted value = new Counted();
    for (Codec<Counted> codec : createCodecs(Counted.class)) {
      byte[] bytes = codec.encode(value);
      Counted.INSTANCE_COUNT.set(0);

      assertThat(codec.encode(value)).isEqualTo(bytes);
      assertThat(Counted.INSTANCE_COUNT).hasValue(0);
    }
  }

  static final class Extensible {
    public String id = "1";
    private final Map<String, Object> extensions = new LinkedHashMap<>();

    @JsonAnyGetter
    public Map<String, Object> getExtensions() {
      return extensions;
    }

    @JsonAnySetter
    public void putExtension(String name, Object value) {
      extensions.put(name, value);
    }
  }

  @Test
  void entriesOfAnyGetterAreWrittenOnce() {
    Extensible value = new Extensible();
    value.putExtension("weight", 3);

    for (Codec<Extensible> codec : createCodecs(Extensible.class)) {
      assertThat(new String(codec.encode(value), UTF_8)).isEqualTo("{\"id\":\"1\",\"weight\":3}");
      assertThat(copyValue(codec, value).getExtensions()).isEqualTo(Map.of("weight", 3));
    }
  }

  private static <T> void assertPreserved(Class<T> type, T value) {
    assertThat(copyWithEachCodec(type, value)).containsOnly(value);
  }

  private static <T> void assertRefused(Class<T> type, T value, String path, String reason) {
    createCodecs(type).forEach(codec -> assertRefusedBy(codec, value, path, reason));
  }

  private static <T> void assertRefusedBy(Codec<T> codec, T value, String path, String reason) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> codec.encode(value))
        .withMessageStartingWith(path)
        .withMessageContaining(reason);
  }

  private static <T> List<T> copyWithEachCodec(Class<T> type, T value) {
    return createCodecs(type).stream().map(codec -> copyValue(codec, value)).toList();
  }

  private static <T> T copyValue(Codec<T> codec, T value) {
    return codec.decode(codec.encode(value));
  }

  private static <T> List<Codec<T>> createCodecs(Class<T> type) {
    return List.of(ValueState.of("state", type).codec(), KeyType.of("key", type).eventCodec());
  }
}
