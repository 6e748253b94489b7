package dev.dockslip.api.codec;

import static dev.dockslip.api.codec.StoredState.copyState;
import static dev.dockslip.api.codec.StoredState.writeState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Output;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Values that come back equal, or whose write fails. */
class SilentChangeTest {
  sealed interface Decision {}

  record Approved(int id) implements Decision {}

  record Rejected() implements Decision {}

  record Envelope<T>(T payload) {}

  record Approvals(Approved first, List<Approved> others) {}

  @Test
  void sealedValueInAnUntypedPositionKeepsItsTypeId() {
    Envelope<?> envelope = new Envelope<>(Map.of("a", List.of(new Approved(1))));
    String envelopeJson = "{\"payload\":{\"a\":[{\"@type\":\"Approved\",\"id\":1}]}}";

    assertThat(JsonCodec.encodeReply(List.of(new Approved(1), new Rejected())))
        .asString(UTF_8)
        .isEqualTo("[{\"@type\":\"Approved\",\"id\":1},{\"@type\":\"Rejected\"}]");
    assertThat(Output.of("out", Envelope.class).codec().encode(envelope))
        .asString(UTF_8)
        .isEqualTo(envelopeJson);
    assertThat(JsonCodec.forMessages(Envelope.class).encodeOneWay(envelope))
        .asString(UTF_8)
        .isEqualTo(envelopeJson);
    assertThat(JsonCodec.forMessages(Object.class).encodeOneWay(new Rejected()))
        .asString(UTF_8)
        .isEqualTo("{\"@type\":\"Rejected\"}");
  }

  @Test
  void declaredSubtypeHasNoTypeId() {
    assertThat(JsonCodec.encodeReply(new Approvals(new Approved(1), List.of(new Approved(2)))))
        .asString(UTF_8)
        .isEqualTo("{\"first\":{\"id\":1},\"others\":[{\"id\":2}]}");
    assertThat(Codec.json(Approved[].class).encode(new Approved[] {new Approved(1)}))
        .asString(UTF_8)
        .isEqualTo("[{\"id\":1}]");
  }

  record Counts(Map<DayOfWeek, Integer> byDay) {}

  @Test
  void nullEnumKeyIsRefused() {
    assertRefused(new Counts(Collections.singletonMap(null, 1)), "Counts.byDay");
  }

  static final class Pair {
    List<String> names = new ArrayList<>(List.of("a", "b"));
    Map<String, Integer> counts = new HashMap<>(Map.of("c", 1));
    List<String> otherNames;
    Set<String> keys;
  }

  @Test
  void viewOfAnotherFieldIsRefused() {
    List<Function<List<String>, List<String>>> views =
        List.of(
            Collections::unmodifiableList,
            list -> Collections.unmodifiableList(Collections.synchronizedList(list)));
    for (Function<List<String>, List<String>> view : views) {
      Pair pair = new Pair();
      pair.otherNames = view.apply(pair.names);
      assertRefused(pair, "Pair.otherNames");
    }
  }

  @Test
  void fieldsMayShareOnlyAnImmutableContainer() {
    Pair pair = new Pair();
    pair.names = pair.otherNames = List.of("a");
    assertThat(copyState(Pair.class, pair).otherNames).containsExactly("a");

    pair.names = pair.otherNames = new ArrayList<>(List.of("a"));
    assertRefused(pair, "Pair.otherNames");
  }

  @Test
  void subListOfAnotherFieldIsRefused() {
    Pair pair = new Pair();
    pair.otherNames = pair.names.subList(0, 1);
    assertRefused(pair, "Pair.otherNames");
  }

  @Test
  void keySetOfAnotherFieldIsRefused() {
    Pair pair = new Pair();
    pair.keys = pair.counts.keySet();
    assertRefused(pair, "Pair.keys");
  }

  @Test
  void everyViewIsRefusedOutsideARecordAndCopiedWithinOne() {
    TreeSet<String> set = new TreeSet<>(Set.of("a", "b"));
    TreeMap<String, String> map = new TreeMap<>(Map.of("a", "b"));
    for (Set<String> view :
        List.of(
            set.headSet("b"),
            set.tailSet("c"),
            new ConcurrentSkipListSet<>(set).headSet("b"),
            map.navigableKeySet(),
            new HashMap<>(map).keySet(),
            Collections.unmodifiableSet(set))) {
      Pair pair = new Pair();
      pair.keys = view;
      assertRefused(pair, "Pair.keys");
      assertThat(copyState(Names.class, new Names(view, null, null)).set()).isEqualTo(view);
    }
    Pair pair = new Pair();
    pair.otherNames = pair.names.subList(0, 0);
    assertRefused(pair, "Pair.otherNames");
    assertRefused(new NestedPair(pair), "NestedPair.pair.otherNames");
  }

  record NestedPair(Pair pair) {}

  @Test
  void containersThatOwnTheirContentsAreAccepted() {
    List<String> names = List.of("a", "b");
    for (Set<String> set :
        List.of(
            Set.copyOf(names),
            new TreeSet<>(names),
            new HashSet<>(names),
            new ConcurrentSkipListSet<>(names),
            Collections.singleton("a"),
            Collections.<String>emptySet(),
            Collections.<String>emptySortedSet())) {
      Pair pair = new Pair();
      pair.keys = set;
      pair.names = Arrays.asList("a", "b");
      pair.otherNames = names.subList(0, 1);
      assertThat(copyState(Pair.class, pair)).usingRecursiveComparison().isEqualTo(pair);
    }
  }

  @Test
  void wrappedViewIsRefusedOutsideARecord() {
    for (Map<String, String> map :
        List.<Map<String, String>>of(
            new TreeMap<>(), new LinkedHashMap<>(), new ConcurrentHashMap<>())) {
      Index index = new Index();
      index.map = map;
      index.view = Collections.unmodifiableSet(map.keySet());
      assertRefused(index, "Index.view");

      Names names = new Names(index.view, map, null);
      assertThat(copyState(Names.class, names)).isEqualTo(names);
    }
  }

  static final class OpeningDays {
    Set<DayOfWeek> days;
    Set<DayOfWeek> view;
  }

  @Test
  void wrapperOfAnEnumSetInAnotherFieldIsRefused() {
    for (Set<DayOfWeek> days :
        List.of(EnumSet.of(DayOfWeek.MONDAY), EnumSet.noneOf(DayOfWeek.class))) {
      OpeningDays value = new OpeningDays();
      value.days = days;
      value.view = Collections.unmodifiableSet(days);
      assertRefused(value, "OpeningDays.view");

      value.view = days;
      assertRefused(value, "OpeningDays.view");
    }
  }

  static final class Index {
    Set<String> view;
    Map<String, String> map;
  }

  @Test
  void rangeOfAnotherFieldIsRefused() {
    TreeMap<String, String> map = new TreeMap<>(Map.of("a", "b"));
    Index index = new Index();
    index.map = map;
    index.view = map.headMap("c").keySet();
    assertRefused(index, "Index.view");
  }

  static final class Schedule {
    NavigableMap<String, String> all;
    Map<String, String> due;
    String[] docks = {"a"};
    List<String> dockList;
  }

  @Test
  void rangeOfAMapIsRefused() {
    for (NavigableMap<String, String> map :
        List.<NavigableMap<String, String>>of(new TreeMap<>(), new ConcurrentSkipListMap<>())) {
      Schedule schedule = new Schedule();
      schedule.all = map;
      schedule.due = map.headMap("c");
      assertRefused(schedule, "Schedule.due");

      map.put("a", "b");
      schedule.due = Collections.unmodifiableMap(map.tailMap("a").headMap("c"));
      assertRefused(schedule, "Schedule.due");
    }
  }

  @Test
  void listOfAnArrayIsRefusedOnlyIfAnotherFieldHoldsAnArray() {
    Schedule schedule = new Schedule();
    schedule.dockList = Arrays.asList(schedule.docks);
    assertRefused(schedule, "Schedule.dockList");

    schedule.docks = null;
    assertThat(copyState(Schedule.class, schedule).dockList).containsExactly("a");
  }

  record Scans(AtomicInteger count) {}

  record Trip(List<Scans> stops, Scans current) {}

  static final class Trees {
    JsonNode first = JsonNodeFactory.instance.objectNode();
    JsonNode second = first;
  }

  @Test
  void sharedMutableObjectOfALibraryIsRefused() {
    Scans scans = new Scans(new AtomicInteger());

    assertRefused(new Trip(List.of(scans), scans), "Trip.current");
    assertRefused(new Trees(), "Trees.second");
  }

  record Names(Set<String> set, Map<String, String> map, List<String> list) {}

  static final class BoundedList extends AbstractList<String> {
    private final List<String> elements = new ArrayList<>();

    @Override
    public boolean add(String element) {
      return elements.size() < 2 && elements.add(element);
    }

    @Override
    public String get(int index) {
      return elements.get(index);
    }

    @Override
    public int size() {
      return elements.size();
    }
  }

  @Test
  void behaviorBehindAWrapperIsRefused() {
    Map<String, String> accessOrdered = new LinkedHashMap<>(4, 1, true);

    assertRefused(new Names(null, Collections.synchronizedMap(accessOrdered), null), "Names.map");
    assertRefused(new Names(Collections.synchronizedSet(new HashSet<>()), null, null), "Names.set");
    assertRefused(
        new Names(Collections.newSetFromMap(new IdentityHashMap<>()), null, null), "Names.set");
  }

  @Test
  void collectionOfALibraryIsRefused() {
    assertRefused(new Names(null, null, new BoundedList()), "Names.list");
  }

  static class ImmutableList extends AbstractList<String> {
    final List<String> elements = new ArrayList<>();

    @Override
    public String get(int index) {
      return elements.get(index);
    }

    @Override
    public int size() {
      return elements.size();
    }
  }

  static final class OrdinaryList extends ImmutableList {
    @Override
    public boolean add(String element) {
      return elements.add(element);
    }
  }

  static final class SortedList extends ImmutableList {
    @Override
    public boolean add(String element) {
      elements.add(element);
      Collections.sort(elements);
      return true;
    }
  }

  @Test
  void collectionOutsideTheAllowlistIsRefusedOnlyInState() {
    for (ImmutableList list : List.of(new ImmutableList(), new OrdinaryList())) {
      list.elements.add("a");
      Names names = new Names(null, null, list);
      assertRefused(names, "Names.list");
      assertThat(Codec.json(Names.class).encode(names)).asString(UTF_8).contains("[\"a\"]");
    }
  }

  @Test
  void collectionOfALibraryThatSortsItselfIsRefused() {
    assertRefused(new Names(null, null, new SortedList()), "Names.list");
  }

  static final class TrimmedList extends ImmutableList {
    @Override
    public boolean add(String element) {
      return elements.add(element.strip());
    }
  }

  static final class UniqueList extends ImmutableList {
    @Override
    public boolean add(String element) {
      return !elements.contains(element) && elements.add(element);
    }
  }

  @Test
  void listOfALibraryThatConvertsOrDeduplicatesIsRefused() {
    assertRefused(new Names(null, null, new TrimmedList()), "Names.list");
    assertRefused(new Names(null, null, new UniqueList()), "Names.list");
  }

  static final class TransformedList extends ImmutableList {
    private final UnaryOperator<String> transformer;

    TransformedList(UnaryOperator<String> transformer) {
      this.transformer = transformer;
    }

    @Override
    public boolean add(String element) {
      return elements.add(transformer.apply(element));
    }
  }

  @Test
  void listOfALibraryWhoseBehaviorIsAnArgumentIsRefused() {
    assertRefused(new Names(null, null, new TransformedList(String::strip)), "Names.list");
  }

  record Reversed(List<String> stops) {
    Reversed {
      Collections.reverse(stops);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Scaled(long[] cents) {
    Scaled {
      cents[0] *= 100;
    }
  }

  @Test
  void constructorThatChangesItsArgumentIsRefused() {
    assertRefused(new Reversed(new ArrayList<>(List.of("a", "b"))), "Reversed.stops");
    assertRefused(new Scaled(new long[] {1}), "Scaled.cents");
  }

  static final class Account {
    long balance = 100;
  }

  record Charged(Account account) {
    Charged {
      account.balance -= 5;
    }
  }

  record Tagged(Map<String, Optional<List<String>>> tags) {
    Tagged {
      tags.values().forEach(list -> list.orElseThrow().add("seen"));
    }
  }

  record Stamped(JsonNode tree) {
    Stamped {
      tree.withArrayProperty("stamps").add(1);
    }
  }

  record Counted(AtomicInteger count) {
    Counted {
      count.incrementAndGet();
    }
  }

  @Test
  void constructorThatChangesANestedObjectIsRefused() {
    assertRefused(new Charged(new Account()), "Charged.account.balance");
    assertRefused(new Tagged(Map.of("a", Optional.of(new ArrayList<>()))), "Tagged.tags[a]");
    assertRefused(new Stamped(JsonNodeFactory.instance.objectNode()), "Stamped.tree.stamps");
    assertRefused(new Counted(new AtomicInteger()), "Counted.count");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Codec.json(Charged.class).encode(new Charged(new Account())));
  }

  record Pending(Queue<String> names) {}

  @Test
  void lifoQueueIsRefused() {
    assertRefused(new Pending(Collections.asLifoQueue(new ArrayDeque<>())), "Pending.names");
  }

  static final class ReadOnlyMap extends AbstractMap<String, String> {
    private final Map<String, String> delegate;

    ReadOnlyMap(Map<String, String> delegate) {
      this.delegate = delegate;
      delegate.put("Toll", "paid");
    }

    @Override
    public boolean containsKey(Object key) {
      return delegate.containsKey(key);
    }

    @Override
    public Set<Map.Entry<String, String>> entrySet() {
      return Map.copyOf(delegate).entrySet();
    }
  }

  @Test
  @SuppressWarnings("IdentityHashMapUsage")
  void lookupOfAnImmutableMapOfALibraryIsNotDropped() {
    Map<String, String> ignoringCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    assertRefused(new Names(null, new ReadOnlyMap(ignoringCase), null), "Names.map");
    assertRefused(new Names(null, new ReadOnlyMap(new IdentityHashMap<>()), null), "Names.map");
    assertRefused(new Names(null, Collections.unmodifiableMap(ignoringCase), null), "Names.map");
    assertRefused(
        new Names(null, Collections.unmodifiableMap(new IdentityHashMap<>()), null), "Names.map");
  }

  record ConcurrentCounts(ConcurrentMap<Month, Integer> byMonth) {}

  @Test
  void concurrentMapOfEnumsIteratesInTheirOrder() {
    ConcurrentCounts counts = new ConcurrentCounts(new ConcurrentHashMap<>());
    Arrays.stream(Month.values()).forEach(month -> counts.byMonth().put(month, 1));
    Codec<ConcurrentCounts> codec = Codec.json(ConcurrentCounts.class);

    assertThat(copyState(ConcurrentCounts.class, counts).byMonth().keySet())
        .containsExactly(Month.values());
    assertThat(codec.decode(codec.encode(counts)).byMonth().keySet())
        .containsExactly(Month.values());
  }

  @SuppressWarnings("unchecked")
  private static <T> void assertRefused(T value, String path) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> writeState((Class<T>) value.getClass(), value))
        .withMessageStartingWith(path);
  }

  sealed interface Status {}

  static final class Open implements Status {
    static final Open INSTANCE = new Open();

    private Open() {}
  }

  static final class Grade implements Status {
    static final Grade LOW = new Grade("low");
    static final Grade HIGH = new Grade("high");

    final String name;

    private Grade(String name) {
      this.name = name;
    }
  }

  static final class Lazy implements Status {
    private static final class Holder {
      static final Lazy INSTANCE = new Lazy();
    }
  }

  record Statuses(List<Status> all) {}

  @Test
  void immutableConstantComesBackAsTheSameInstance() {
    Statuses value =
        new Statuses(
            List.of(Open.INSTANCE, Grade.HIGH, Grade.LOW, Open.INSTANCE, Lazy.Holder.INSTANCE));
    Codec<Statuses> codec = Codec.json(Statuses.class);
    byte[] packed = writeState(Statuses.class, value);

    assertThat(StoredState.readState(Statuses.class, packed)).isEqualTo(value);
    assertThat(StoredState.readState(Statuses.class, VersionedCodec.unpackValue(packed)))
        .isEqualTo(value);
    assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
  }

  static final class Registry {
    static final Registry SHARED = new Registry();

    final List<String> names = new ArrayList<>();
  }

  static final class Unit {
    private static Unit instance;

    private Unit() {}

    static synchronized Unit getInstance() {
      instance = instance == null ? new Unit() : instance;
      return instance;
    }
  }

  record Singletons(Registry registry, Unit unit) {}

  @Test
  void constantThatCannotBeRestoredIsRefused() {
    assertRefused(new Singletons(Registry.SHARED, null), "Singletons.registry");
    assertRefused(new Singletons(null, Unit.getInstance()), "Singletons.unit");
    assertThat(copyState(Registry.class, new Registry())).isNotSameAs(Registry.SHARED);
  }
}
