package dev.dockslip.verification.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.engine.journal.Table;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What an erasure, a purge of a type, a split and a restore do to the rows of each {@link Table}. A
 * new table needs a case in {@link #classifyTable}, and rows from {@link TableScenario}.
 */
class TableLifecycleTest extends TableScenario {
  private static final int PARENT = 0;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

  private enum Content {
    /** Rows that exist only as long as their key does. */
    KEY_STATE,
    /** Like {@link #KEY_STATE}, but the child of a split gets the rows of all keys. */
    CALL_MARKERS,
    /** Rows that deduplicate a key's inputs, and name the key. */
    NAMED_DEDUPLICATION,
    /** Rows that deduplicate a key's inputs, and have only its hash once it is erased. */
    HASHED_DEDUPLICATION,
    /** Emits, which stay in the log that has recorded them. */
    EMITS,
    /** Rows of no single key, which parent and child both need. */
    SHARED,
    /** The positions of the partition's streams. */
    STREAMS,
    /** Rows that a split creates in its parent. */
    SPLIT_PARENT,
    /** Rows that a split creates in its child. */
    SPLIT_CHILD,
    /** Rows that a restore creates, until calls are enabled. */
    LOSS_REPORT,
    /** Rows that a leader merges into those of another table at any time. */
    COMPACTED,
    /** Rows of an unfinished operation or of a forced recovery. No test here may leave any. */
    TRANSIENT
  }

  private final Map<Table, List<Row>> rowsBefore = new EnumMap<>(Table.class);
  private final SoftAssertions softly = new SoftAssertions();

  private static Content classifyTable(Table table) {
    return switch (table) {
      case KEY_DATA,
          INBOX,
          OPEN_INVOCATION,
          RUNNABLE_KEY,
          PAUSED_KEY,
          TIMER_HINT,
          BLOCKED_TIMER,
          CALL,
          CALL_BY_KEY,
          CALL_TIMEOUT,
          EXPIRED_CALL,
          DEAD_LETTER,
          VIOLATION_COUNT,
          BACKLOG_SAMPLE,
          KEY_INDEX ->
          Content.KEY_STATE;
      case CALL_MARKER -> Content.CALL_MARKERS;
      case IDEMPOTENCY_KEY -> Content.NAMED_DEDUPLICATION;
      case INPUT_RESULT, ERASED_IDEMPOTENCY_KEY, ERASED_INPUT -> Content.HASHED_DEDUPLICATION;
      case STREAM_BLOCK -> Content.EMITS;
      case PRODUCER,
          PRODUCER_TOKEN,
          INPUT_CHECKSUMS,
          DELETED_SUBSCRIPTIONS,
          KNOWN_CLIENT,
          ROW_DICTIONARY,
          MESSAGE_ORIGINS,
          BROADCAST ->
          Content.SHARED;
      case PRODUCER_UPDATES -> Content.COMPACTED;
      case RECOVERY_LOSS -> Content.LOSS_REPORT;
      case STREAM -> Content.STREAMS;
      case SPLIT_CHILD -> Content.SPLIT_PARENT;
      case SPLIT_IMPORT, SPLIT_ANCESTRY, SPLIT_HOLDS -> Content.SPLIT_CHILD;
      case CALL_HANDOVER,
          OUTBOX_HANDOVER,
          UNFINISHED_RUN_COUNT,
          SPLIT_BATCH,
          ERASURE,
          LOST_CALL,
          ORPHAN_MESSAGE,
          ORPHAN_SEARCH,
          REPETITION_WINDOW,
          LOST_CALL_SEARCH ->
          Content.TRANSIENT;
    };
  }

  @BeforeEach
  void fillTables() {
    startClusterWithRows();
    checkTables(
        PARENT,
        (table, rows) -> {
          rowsBefore.put(table, rows);
          switch (classifyTable(table)) {
            case KEY_STATE, CALL_MARKERS, NAMED_DEDUPLICATION, HASHED_DEDUPLICATION, EMITS ->
                softly
                    .assertThat(rows)
                    .as("%s before", table)
                    .anyMatch(TARGETS::ownsRow)
                    .anyMatch(CONTROLS::ownsRow);
            case SHARED, STREAMS -> softly.assertThat(rows).as("%s before", table).isNotEmpty();
            case SPLIT_PARENT, SPLIT_CHILD, LOSS_REPORT, TRANSIENT -> assertEmpty(table, rows);
            case COMPACTED -> {}
          }
        });
    assertThat(readPointRows(PARENT)).anyMatch(TARGETS::isNamedBy);
  }

  @Test
  void erasureLeavesOnlyHashes() {
    eraseTargets();

    assertTargetsErased(/* isRestored= */ false);
  }

  @Test
  void restoreToAnEarlierTimeRepeatsTheErasure() throws IOException {
    Instant time = waitForCutTime();
    eraseTargets();
    restoreAtTime(time);

    assertTargetsErased(/* isRestored= */ true);
  }

  @Test
  void purgeLeavesOnlyEmitsAndDeduplication() {
    cluster.getNodes().forEach(node -> node.setApplication(createApplicationWithoutTargets()));
    restartAllNodes(Duration.ofSeconds(1));
    awaitResult(client.getAdmin().purgeKeyType(TARGETS.keyType().name()));

    checkTables(
        PARENT,
        (table, rows) -> {
          switch (classifyTable(table)) {
            case KEY_STATE, CALL_MARKERS -> assertRemoved(TARGETS, table, rows);
            case NAMED_DEDUPLICATION, HASHED_DEDUPLICATION, EMITS, SHARED, STREAMS ->
                assertKept(table, rows);
            case SPLIT_PARENT, SPLIT_CHILD, LOSS_REPORT, TRANSIENT -> assertEmpty(table, rows);
            case COMPACTED -> {}
          }
        });
    assertOnlyPointRowsOf(CONTROLS, TARGETS, PARENT);
  }

  @Test
  void splitGivesEachRowToItsOwner() {
    startSplit(SplitScenario.MIDDLE_HASH);
    waitUntil("the child has a leader", () -> cluster.findLeader(SplitScenario.CHILD).isPresent());

    checkTables(
        PARENT,
        (table, rows) -> {
          switch (classifyTable(table)) {
            case KEY_STATE, CALL_MARKERS, NAMED_DEDUPLICATION, HASHED_DEDUPLICATION -> {
              assertNoRowOf(TARGETS, table, rows);
              assertRowsOf(CONTROLS, table, rows);
            }
            case EMITS, SHARED, STREAMS -> assertKept(table, rows);
            case SPLIT_PARENT -> softly.assertThat(rows).as("%s", table).isNotEmpty();
            case SPLIT_CHILD, LOSS_REPORT, TRANSIENT -> assertEmpty(table, rows);
            case COMPACTED -> {}
          }
        });
    checkTables(
        SplitScenario.CHILD,
        (table, rows) -> {
          switch (classifyTable(table)) {
            case KEY_STATE, NAMED_DEDUPLICATION, HASHED_DEDUPLICATION -> {
              assertNoRowOf(CONTROLS, table, rows);
              assertRowsOf(TARGETS, table, rows);
            }
            case CALL_MARKERS, SHARED -> assertKept(table, rows);
            case STREAMS, SPLIT_CHILD -> softly.assertThat(rows).as("%s", table).isNotEmpty();
            case EMITS, SPLIT_PARENT, LOSS_REPORT, TRANSIENT -> assertEmpty(table, rows);
            case COMPACTED -> {}
          }
        });
    assertOnlyPointRowsOf(CONTROLS, TARGETS, PARENT);
    assertOnlyPointRowsOf(TARGETS, CONTROLS, SplitScenario.CHILD);
  }

  @Test
  void restoreKeepsEveryRow() throws IOException {
    List<String> pointKeys = listRowKeys(readPointRows(PARENT));
    restoreAtTime(waitForCutTime());

    checkTables(
        PARENT,
        (table, rows) -> {
          switch (classifyTable(table)) {
            case KEY_STATE,
                CALL_MARKERS,
                NAMED_DEDUPLICATION,
                HASHED_DEDUPLICATION,
                EMITS,
                SHARED,
                STREAMS ->
                assertKept(table, rows);
            case LOSS_REPORT -> softly.assertThat(rows).as("%s", table).isNotEmpty();
            case SPLIT_PARENT, SPLIT_CHILD, TRANSIENT -> assertEmpty(table, rows);
            case COMPACTED -> {}
          }
        });
    assertThat(listRowKeys(readPointRows(PARENT))).isEqualTo(pointKeys);
  }

  private void eraseTargets() {
    TARGETS.listKeys().forEach(key -> eraseKey(TARGETS, key));
    runFor(SETTLING_TIME);
  }

  private void assertTargetsErased(boolean isRestored) {
    checkTables(
        PARENT,
        (table, rows) -> {
          softly.assertThat(rows).as("%s", table).noneMatch(TARGETS::isNamedBy);
          switch (classifyTable(table)) {
            case KEY_STATE, CALL_MARKERS, NAMED_DEDUPLICATION ->
                assertRemoved(TARGETS, table, rows);
            case EMITS -> assertRowsOf(CONTROLS, table, rows);
            case HASHED_DEDUPLICATION, SHARED, STREAMS -> assertKept(table, rows);
            case LOSS_REPORT -> softly.assertThat(rows).as("%s", table).hasSize(isRestored ? 1 : 0);
            case SPLIT_PARENT, SPLIT_CHILD, TRANSIENT -> assertEmpty(table, rows);
            case COMPACTED -> {}
          }
        });
    assertOnlyPointRowsOf(CONTROLS, TARGETS, PARENT);
  }

  /** A restore ends the at-most-once calls, with an unknown outcome. */
  private void restoreAtTime(Instant time) throws IOException {
    restoreCluster(new RestoreTarget(null, null, time), /* nodeCount= */ 3);
    rowsBefore.replaceAll(
        (_, rows) -> rows.stream().filter(row -> !row.content().contains(MAILS.name())).toList());
  }

  private void checkTables(int partition, BiConsumer<Table, List<Row>> checker) {
    runFor(SETTLING_TIME);
    for (Table table : Table.values()) {
      checker.accept(table, readRows(partition, table));
    }
    softly.assertAll();
  }

  /** Asserts that exactly the rows of {@code group} are gone. */
  private void assertRemoved(KeyGroup group, Table table, List<Row> rows) {
    List<Row> expected = getRowsBefore(table).stream().filter(row -> !group.ownsRow(row)).toList();
    softly.assertThat(listRowKeys(rows)).as("%s", table).isEqualTo(listRowKeys(expected));
  }

  private void assertKept(Table table, List<Row> rows) {
    softly
        .assertThat(listRowKeys(rows))
        .as("%s", table)
        .containsAll(listRowKeys(getRowsBefore(table)));
  }

  private void assertRowsOf(KeyGroup group, Table table, List<Row> rows) {
    List<Row> expected = getRowsBefore(table).stream().filter(group::ownsRow).toList();
    softly
        .assertThat(listRowKeys(rows.stream().filter(group::ownsRow).toList()))
        .as("%s", table)
        .isEqualTo(listRowKeys(expected));
  }

  private void assertNoRowOf(KeyGroup group, Table table, List<Row> rows) {
    softly.assertThat(rows).as("%s", table).noneMatch(group::ownsRow);
  }

  private void assertEmpty(Table table, List<Row> rows) {
    softly.assertThat(rows).as("%s", table).isEmpty();
  }

  private void assertOnlyPointRowsOf(KeyGroup present, KeyGroup absent, int partition) {
    assertThat(readPointRows(partition)).anyMatch(present::isNamedBy).noneMatch(absent::isNamedBy);
  }

  private List<Row> getRowsBefore(Table table) {
    return requireNonNull(rowsBefore.get(table));
  }

  private static List<String> listRowKeys(List<Row> rows) {
    return rows.stream().map(Row::key).toList();
  }
}
