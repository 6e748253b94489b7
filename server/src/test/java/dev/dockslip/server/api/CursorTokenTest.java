package dev.dockslip.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.Cursor;
import dev.dockslip.protocol.EmitSequences;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cursor with a child that the node lacks: its split is either very new, or undone. */
final class CursorTokenTest {
  private static final int RECOVERY_ID = 1_800_000_000;
  private static final Placement FOUNDED =
      Placement.createUniform(
          new UUID(1, 2),
          List.of(new Placement.Member(1, "127.0.0.1:1", "127.0.0.1:2")),
          /* partitionCount= */ 1,
          /* replicaCount= */ 1);
  private static final Placement RESTORED =
      new Placement(
          FOUNDED.clusterId(),
          (long) RECOVERY_ID << Integer.SIZE,
          FOUNDED.version(),
          FOUNDED.formatVersion(),
          FOUNDED.members(),
          FOUNDED.partitions(),
          FOUNDED.controlGroup());

  @Test
  void childOfTheSameTimelineIsRetried() {
    assertRefused(RESTORED, encodeToken(RESTORED, /* childSequence= */ 3), ProblemType.UNAVAILABLE);
  }

  @Test
  void undoneChildWithReadEmitsIsAConflict() {
    assertRefused(RESTORED, encodeToken(FOUNDED, /* childSequence= */ 3), ProblemType.CONFLICT);
  }

  @Test
  void undoneChildWithoutReadEmitsHidesNoLaterChild() {
    String text = encodeToken(FOUNDED, /* childSequence= */ 0);
    Placement split =
        RESTORED.addPartitions(
            List.of(
                new Placement.Partition(1, 1L << 62, List.of(1))
                    .withOrigin(new Placement.Origin(0, RECOVERY_ID, /* pending= */ false))));

    assertThat(createToken(RESTORED).decodePositions(text)).containsOnlyKeys(0);
    assertThat(createToken(split).decodePositions(text)).containsOnlyKeys(0, 1);
  }

  @Test
  void undoneChildWithReadEmitsIsAConflictAlthoughItsIdIsReused() {
    Placement split =
        RESTORED.addPartitions(
            List.of(
                new Placement.Partition(2, 1L << 62, List.of(1))
                    .withOrigin(new Placement.Origin(0, RECOVERY_ID, /* pending= */ false))));

    assertRefused(split, encodeToken(FOUNDED, /* childSequence= */ 3), ProblemType.CONFLICT);
    assertThat(createToken(split).decodePositions(encodeToken(FOUNDED, /* childSequence= */ 0)))
        .containsOnlyKeys(0, 2);
  }

  @Test
  void cursorWithoutATimelineKeepsExcludingAChild() {
    Placement split =
        RESTORED.addPartitions(
            List.of(
                new Placement.Partition(1, 1L << 62, List.of(1))
                    .withOrigin(new Placement.Origin(0, RECOVERY_ID, /* pending= */ false))));
    var positions =
        new TreeMap<>(
            Map.of(0, new CursorToken.Position(new Cursor(1, 5, 7), /* lastChildId= */ 1)));
    String text = removeTimeline(createToken(split).encodePositions(positions));

    assertThat(createToken(split).decodePositions(text)).isEqualTo(positions);
  }

  @Test
  void undoneChildOfACursorWithoutATimelineIsAConflict() {
    assertRefused(
        RESTORED,
        removeTimeline(encodeToken(FOUNDED, /* childSequence= */ 3)),
        ProblemType.CONFLICT);
  }

  @Test
  void cursorWithoutATimelineConflictsIfAnotherShareHasItsChildsId() {
    Placement split = splitRestoredPartition(/* parentId= */ 1, RECOVERY_ID);

    assertClaimRefused(split, removeTimeline(encodeToken(FOUNDED, /* childSequence= */ 3)));
  }

  @Test
  void cursorConflictsIfAnotherShareHadItsChildsIdInAnEarlierHistory() {
    Placement split = splitRestoredPartition(/* parentId= */ 1, /* recoveryId= */ 0);

    assertClaimRefused(split, encodeToken(FOUNDED, /* childSequence= */ 3));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "it has read nothing of the child, 1, 0, false, false",
    "the child is excluded from its founding share, 0, 3, false, false",
    "the claim lists the child, 1, 3, true, false",
    "it is from the current timeline, 1, 3, false, true"
  })
  void cursorWithAChildCanBeClaimedIf(
      String reason, int parentId, long childSequence, boolean isListed, boolean isCurrent) {
    Placement split = splitRestoredPartition(parentId, /* recoveryId= */ 0);
    String text = encodeToken(isCurrent ? split : FOUNDED, childSequence);
    List<Integer> claimedIds = isListed ? List.of(0, 2) : List.of(0);

    assertThatCode(() -> createToken(split).checkOmittedChildren(text, claimedIds))
        .as(reason)
        .doesNotThrowAnyException();
  }

  @Test
  void cursorKeepsASequenceOfARestoresRange() {
    long historyId =
        EmitSequences.createHistoryId(
            /* randomId= */ 7, /* previousId= */ 0, /* lastPosition= */ 4, RECOVERY_ID);
    Cursor cursor = new Cursor(1, EmitSequences.toSequence(5, historyId), historyId);
    var positions =
        new TreeMap<>(Map.of(0, new CursorToken.Position(cursor, /* lastChildId= */ 0)));
    CursorToken token = createToken(RESTORED);

    assertThat(token.decodePositions(token.encodePositions(positions))).isEqualTo(positions);
  }

  /** Returns the restored cluster with a second founding partition, 1, and the child 2. */
  private static Placement splitRestoredPartition(int parentId, int recoveryId) {
    return RESTORED.addPartitions(
        List.of(
            new Placement.Partition(1, 2L << 60, List.of(1)),
            new Placement.Partition(2, (2L * parentId + 1) << 60, List.of(1))
                .withOrigin(new Placement.Origin(parentId, recoveryId, /* pending= */ false))));
  }

  private static void assertClaimRefused(Placement placement, String text) {
    CursorToken token = createToken(placement);
    assertThat(token.decodePositions(text)).containsOnlyKeys(0, 2);
    assertThatThrownBy(() -> token.checkOmittedChildren(text, /* claimedIds= */ List.of(0)))
        .isInstanceOfSatisfying(
            Problem.class,
            problem -> assertThat(problem.getType()).isEqualTo(ProblemType.CONFLICT));
  }

  /** Returns {@code text} as a node of format 4 encodes it. */
  private static String removeTimeline(String text) {
    byte[] bytes = Base64.getUrlDecoder().decode(text);
    return Base64.getUrlEncoder().encodeToString(Arrays.copyOf(bytes, bytes.length - Long.BYTES));
  }

  private static void assertRefused(Placement placement, String text, ProblemType expectedType) {
    assertThatThrownBy(() -> createToken(placement).decodePositions(text))
        .isInstanceOfSatisfying(
            Problem.class, problem -> assertThat(problem.getType()).isEqualTo(expectedType));
  }

  /** Returns a cursor on partition 0 and its child 2. */
  private static String encodeToken(Placement placement, long childSequence) {
    return createToken(placement)
        .encodePositions(
            new TreeMap<>(
                Map.of(
                    0,
                    new CursorToken.Position(new Cursor(1, 5, 7), /* lastChildId= */ 2),
                    2,
                    new CursorToken.Position(
                        new Cursor(1, childSequence, 9), /* lastChildId= */ 0))));
  }

  private static CursorToken createToken(Placement placement) {
    return new CursorToken(placement, "updates", "reporting");
  }
}
