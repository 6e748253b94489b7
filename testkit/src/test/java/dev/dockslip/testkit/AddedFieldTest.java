package dev.dockslip.testkit;

import static dev.dockslip.testkit.Applications.KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.dockslip.api.Context;
import dev.dockslip.api.MapState;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.ValueState;
import dev.dockslip.testsupport.ExpectedFailure;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Code with the old classes runs on the state that code with further fields has stored. */
class AddedFieldTest {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Old(int count, @Nullable String holdId) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record New(int count, @Nullable String holdId, @Nullable Details details) {}

  record Details(
      double weight,
      Instant time,
      BigDecimal price,
      Object untyped,
      Set<String> tags,
      Map<String, Long> counts) {}

  record OldStop(int id, boolean isDone) {}

  record NewStop(int id, @Nullable String gate, boolean isDone) {}

  record OldRoute(List<OldStop> stops, Map<String, OldStop> byName) {}

  record NewRoute(List<NewStop> stops, Map<String, NewStop> byName) {}

  sealed interface Vehicle {}

  record Truck(int axleCount) implements Vehicle {}

  static final class OldClass {
    int count;
    @Nullable Date time;
    List<Vehicle> vehicles = List.of();
  }

  static final class MutableStop {
    int id;
    boolean isDone;
  }

  record MutableRoute(List<MutableStop> stops, Map<String, MutableStop> byName) {}

  private static final ValueState<NewStop> NEW_CURRENT = ValueState.of("current", NewStop.class);
  private static final ValueState<Old> OLD = ValueState.of("value", Old.class);
  private static final ValueState<New> NEW = ValueState.of("value", New.class);
  private static final ValueState<OldRoute> OLD_ROUTE = ValueState.of("value", OldRoute.class);
  private static final ValueState<NewRoute> NEW_ROUTE = ValueState.of("value", NewRoute.class);
  private static final Details DETAILS =
      new Details(
          -0.0,
          Instant.ofEpochSecond(5, 7),
          new BigDecimal("1.50"),
          1L,
          new HashSet<>(Set.of("b", "🚚")),
          Map.of("k", Long.MAX_VALUE));

  private final List<Consumer<Context>> handlers = new ArrayList<>();
  private final TestRuntime runtime =
      TestRuntime.start(
          () ->
              Applications.createApplication(
                  (context, index) -> handlers.get(Integer.parseInt(index)).accept(context)));

  @Test
  void oldCodeKeepsEveryAddedValueExactly() {
    setValue(NEW, new New(1, null, DETAILS));

    updateValue(OLD, old -> new Old(old.count() + 1, "hold"));
    updateValue(OLD, old -> new Old(old.count() + 1, null));
    updateValue(OLD, old -> new Old(old.count() + 1, null));

    assertThat(readValue(NEW)).isEqualTo(new New(4, null, DETAILS));
  }

  @Test
  @SuppressWarnings("JavaUtilDate") // It makes the codec embed JSON.
  void mutableClassAndEmbeddedJsonKeepAddedValues() {
    record Dated(int count, Date time, List<Vehicle> vehicles, double ratio, Date addedTime) {}
    ValueState<Dated> dated = ValueState.of("value", Dated.class);
    List<Vehicle> vehicles = List.of(new Truck(2));
    setValue(dated, new Dated(1, new Date(0), vehicles, 0.1, new Date(5)));

    for (int round = 0; round < 2; round++) {
      updateValue(
          ValueState.of("value", OldClass.class),
          value -> {
            value.count++;
            return value;
          });
    }

    assertThat(readValue(dated)).isEqualTo(new Dated(3, new Date(0), vehicles, 0.1, new Date(5)));
  }

  @Test
  void overwritingAnUnreadValueDropsItsAddedFields() {
    setValue(NEW, new New(1, null, DETAILS));
    setValue(OLD, new Old(2, null));
    assertThat(readValue(NEW)).isEqualTo(new New(2, null, null));
  }

  @Test
  void ignoredFieldIsDropped() {
    @JsonIgnoreProperties("holdId")
    record Reduced(int count) {}
    setValue(NEW, new New(1, "hold", DETAILS));

    updateValue(ValueState.of("value", Reduced.class), _ -> new Reduced(2));

    assertThat(readValue(NEW)).isEqualTo(new New(2, null, DETAILS));
  }

  @Test
  void renamedFieldStillPausesItsKey() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Renamed(int count, @Nullable String holdReference) {}
    setValue(OLD, new Old(1, "hold"));

    submitHandler(context -> context.state(ValueState.of("value", Renamed.class)).get());

    assertThat(runtime.getKeyState(KEYS, "key").error()).contains("cannot be decoded", "holdId");
  }

  @Test
  void mapEntriesKeepTheirAddedFieldsWhenModifiedOrMoved() {
    MapState<NewStop> newStops = MapState.of("stops", NewStop.class);
    runHandler(
        context -> {
          context.state(newStops).put("a", new NewStop(1, "A", false));
          context.state(newStops).put("b", new NewStop(2, "B", false));
        });

    runHandler(
        context -> {
          StoredMap<OldStop> stops = context.state(MapState.of("stops", OldStop.class));
          stops.put("a", new OldStop(stops.get("a").orElseThrow().id(), true));
          stops.put("c", stops.getEntries("", 9).getLast().getValue());
          stops.remove("b");
        });

    assertThat(runtime.getState(KEYS, "key", newStops))
        .isEqualTo(Map.of("a", new NewStop(1, "A", true), "c", new NewStop(2, "B", false)));
  }

  /** Both versions edit one route in turn, and the result equals that of the new one alone. */
  @Test
  void listElementsKeepTheirOwnAddedFields() {
    Random random = new Random(5);
    List<NewStop> expected = new ArrayList<>();
    Map<String, NewStop> byName = Map.of("first", new NewStop(0, "F", false));
    setValue(NEW_ROUTE, new NewRoute(expected, byName));
    for (int step = 1; step <= 200; step++) {
      int id = step;
      int index = random.nextInt(expected.size() + 1);
      int operation = index == expected.size() ? random.nextInt(2) : random.nextInt(4);
      switch (operation) {
        case 0 -> {
          expected.add(index, new NewStop(id, "gate-" + id, false));
          setValue(NEW_ROUTE, new NewRoute(expected, byName));
        }
        case 1 -> {
          expected.add(index, new NewStop(id, null, false));
          editStops(stops -> stops.add(index, new OldStop(id, false)));
        }
        case 2 -> {
          expected.remove(index);
          editStops(stops -> stops.remove(index));
        }
        default -> {
          expected.add(expected.remove(index));
          editStops(stops -> stops.add(stops.remove(index)));
        }
      }
      assertThat(readValue(NEW_ROUTE)).isEqualTo(new NewRoute(expected, byName));
    }
  }

  @Test
  void addedFieldFollowsItsObjectToAnyPathAndState() {
    ValueState<OldStop> current = ValueState.of("current", OldStop.class);
    NewStop first = new NewStop(1, "A", false);
    NewStop twin = new NewStop(1, "B", false);
    NewStop third = new NewStop(3, "C", false);
    setValue(NEW_ROUTE, new NewRoute(List.of(first, twin), Map.of("x", third)));
    setValue(NEW_CURRENT, new NewStop(4, "D", false));

    runHandler(
        context -> {
          OldRoute route = context.state(OLD_ROUTE).get().orElseThrow();
          OldStop previous = context.state(current).get().orElseThrow();
          context.state(current).set(route.stops().getLast());
          context
              .state(OLD_ROUTE)
              .set(
                  new OldRoute(
                      List.of(route.byName().get("x"), previous),
                      Map.of("y", route.stops().getFirst())));
        });

    assertThat(readValue(NEW_CURRENT)).isEqualTo(twin);
    assertThat(readValue(NEW_ROUTE))
        .isEqualTo(new NewRoute(List.of(third, new NewStop(4, "D", false)), Map.of("y", first)));
  }

  @Test
  void mutatedObjectsKeepTheirAddedFieldsWhenSorted() {
    setValue(
        NEW_ROUTE,
        new NewRoute(List.of(new NewStop(1, "A", false), new NewStop(2, "B", false)), Map.of()));

    updateValue(
        ValueState.of("value", MutableRoute.class),
        route -> {
          route.stops().forEach(stop -> stop.id = -stop.id);
          route.stops().sort(Comparator.comparingInt(stop -> stop.id));
          return route;
        });

    assertThat(readValue(NEW_ROUTE).stops())
        .containsExactly(new NewStop(-2, "B", false), new NewStop(-1, "A", false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"replace", "copy elsewhere", "move root", "take plain", "take changed"})
  void newObjectThatMayBeAChangedCopyPausesItsKeyAndLosesNothing(String operation) {
    NewStop stop = new NewStop(1, "A", false);
    NewRoute route = new NewRoute(List.of(stop), Map.of());
    ValueState<OldStop> current = ValueState.of("current", OldStop.class);
    ValueState<OldStop> other = ValueState.of("other", OldStop.class);
    setValue(NEW_ROUTE, route);
    setValue(NEW_CURRENT, stop);
    setValue(other, new OldStop(9, false));

    submitHandler(
        context -> {
          OldStop previous = context.state(current).get().orElseThrow();
          Supplier<OldRoute> oldRoute = () -> context.state(OLD_ROUTE).get().orElseThrow();
          switch (operation) {
            case "replace" ->
                context
                    .state(OLD_ROUTE)
                    .set(new OldRoute(List.of(new OldStop(2, false)), oldRoute.get().byName()));
            case "copy elsewhere" -> {
              context.state(other).set(new OldStop(oldRoute.get().stops().getFirst().id(), true));
              context.state(OLD_ROUTE).clear();
            }
            case "move root" -> {
              context.state(current).set(new OldStop(2, false));
              context.state(other).set(previous);
            }
            case "take changed" ->
                context
                    .state(current)
                    .set(new OldStop(oldRoute.get().stops().getFirst().id(), true));
            default ->
                context
                    .state(current)
                    .set(new OldStop(context.state(other).get().orElseThrow().id(), true));
          }
        });

    assertThat(runtime.getKeyState(KEYS, "key").error())
        .contains("could lose fields", "OldStop with the fields [gate]");
    assertThat(runtime.getState(KEYS, "key", NEW_ROUTE)).contains(route);
    assertThat(runtime.getState(KEYS, "key", NEW_CURRENT)).contains(stop);
  }

  @Test
  @ExpectedFailure(bugs = "J33", message = "could lose fields.*OldStop with the fields .gate")
  void rebuiltNestedRecordKeepsItsAddedField() {
    setValue(NEW_ROUTE, new NewRoute(List.of(new NewStop(1, "A", false)), Map.of()));

    editStops(stops -> stops.set(0, new OldStop(stops.getFirst().id(), true)));

    assertThat(readValue(NEW_ROUTE).stops()).containsExactly(new NewStop(1, "A", true));
  }

  @Test
  void objectWhoseAddedFieldIsNullCanBeReplaced() {
    setValue(NEW_ROUTE, new NewRoute(List.of(new NewStop(1, null, false)), Map.of()));

    editStops(stops -> stops.set(0, new OldStop(1, true)));

    assertThat(readValue(NEW_ROUTE).stops()).containsExactly(new NewStop(1, null, true));
  }

  @Test
  void ignoreUnknownDropsNoField() {
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Lenient(int count) {}
    ValueState<Lenient> lenient = ValueState.of("value", Lenient.class);
    setValue(NEW, new New(1, "hold", DETAILS));

    updateValue(lenient, old -> new Lenient(old.count() + 1));

    assertThat(readValue(NEW)).isEqualTo(new New(2, "hold", DETAILS));
    assertThat(runtime.getState(KEYS, "key", lenient)).contains(new Lenient(2));
  }

  @Test
  void ignoreUnknownHidesNoRename() {
    @JsonIgnoreProperties(ignoreUnknown = true)
    record Renamed(int count, @Nullable String holdReference) {}
    setValue(OLD, new Old(1, "hold"));

    submitHandler(context -> context.state(ValueState.of("value", Renamed.class)).get());

    assertThat(runtime.getKeyState(KEYS, "key").error()).contains("cannot be decoded", "holdId");
  }

  sealed interface OldShipment {
    record Tendered(int count) implements OldShipment {}

    record InTransit(int count) implements OldShipment {}
  }

  sealed interface NewShipment {
    record Tendered(int count, @Nullable String holdId) implements NewShipment {}

    record InTransit(int count) implements NewShipment {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyFromAnotherSubtypePausesItsKey(boolean readsOtherValue) {
    ValueState<NewShipment> newState = ValueState.of("value", NewShipment.class);
    ValueState<OldShipment> oldState = ValueState.of("value", OldShipment.class);
    ValueState<OldShipment> other = ValueState.of("other", OldShipment.class);
    setValue(newState, new NewShipment.Tendered(1, "hold"));
    setValue(other, new OldShipment.InTransit(7));

    submitHandler(
        context -> {
          var _ = context.state(oldState).get().orElseThrow();
          context
              .state(oldState)
              .set(
                  readsOtherValue
                          && context.state(other).get().orElseThrow()
                              instanceof OldShipment.InTransit(int count)
                      ? new OldShipment.Tendered(count)
                      : new OldShipment.InTransit(2));
        });

    assertThat(runtime.getKeyState(KEYS, "key").error())
        .contains("could lose fields", "Tendered with the fields [holdId]");
    assertThat(runtime.getState(KEYS, "key", newState))
        .contains(new NewShipment.Tendered(1, "hold"));
  }

  private void editStops(Consumer<List<OldStop>> edit) {
    updateValue(
        OLD_ROUTE,
        route -> {
          edit.accept(route.stops());
          return route;
        });
  }

  private <T> void setValue(ValueState<T> state, T value) {
    runHandler(context -> context.state(state).set(value));
  }

  private <T> void updateValue(ValueState<T> state, UnaryOperator<T> update) {
    runHandler(
        context ->
            context.state(state).set(update.apply(context.state(state).get().orElseThrow())));
  }

  /** Reads in a handler, because JSON would lose the types of untyped numbers. */
  private <T> T readValue(ValueState<T> state) {
    List<T> values = new ArrayList<>();
    runHandler(context -> values.add(context.state(state).get().orElseThrow()));
    return values.getLast();
  }

  private void runHandler(Consumer<Context> handler) {
    submitHandler(handler);
    assertThat(runtime.getKeyState(KEYS, "key").error()).isEmpty();
  }

  private void submitHandler(Consumer<Context> handler) {
    handlers.add(handler);
    runtime.submit(KEYS, "key", Integer.toString(handlers.size() - 1));
  }
}
