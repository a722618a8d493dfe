package no.flette.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import no.flette.testkit.simulator.Violation.Invariant;
import org.junit.jupiter.api.Test;

/** Feeds the oracle good and bad outcomes of small histories of one path. */
class OracleTest {
  private long timeNanos;
  private final History history = new History(() -> timeNanos);
  private final Oracle oracle = new Oracle(history);

  @Test
  void chainLeavesOnlyLastVersion() {
    addWrite("a", 1);
    addWrite("b", 2, 1);
    addWrite("c", 3, 2);
    assertAccepted(3);
    assertRejected(Invariant.P2_REPLACED, 1, 3);
    assertRejected(Invariant.P6_INTACT);
  }

  @Test
  void conflictWithIndirectAncestorIsRejected() {
    addWrite("a", 1);
    addWrite("b", 2, 1);
    addWrite("c", 3, 2);
    addWrite("a", 4, 1);
    oracle.checkConflictIsConcurrent("x", toKeys(3, 4));
    assertViolation(
        Invariant.P2_REPLACED, () -> oracle.checkConflictIsConcurrent("x", toKeys(1, 3)));
  }

  @Test
  void concurrentEditsMustBothSurvive() {
    addWrite("a", 1);
    addWrite("a", 2, 1);
    addWrite("b", 3, 1);
    assertAccepted(2, 3);
    assertRejected(Invariant.P3_CONCURRENT_KEPT, 3);
  }

  @Test
  void deleteMustSpareConcurrentEdit() {
    addWrite("a", 1);
    addWrite("b", 2, 1);
    addWrite("a", Write.NO_CONTENT, 1);
    assertAccepted(2);
    assertRejected(Invariant.P4_UNSEEN_KEPT);
    assertRejected(Invariant.P2_REPLACED, 1, 2);
  }

  @Test
  void lostOptionalWriteDoesNotExcuseLossOfItsParent() {
    addWrite("a", 1);
    history.acknowledgeOperations("a", _ -> true);
    addWrite("b", 2, 1).isOptional = true;
    assertAccepted(1);
    assertAccepted(2);
    assertRejected(Invariant.P5_VISIBLE);
    assertViolation(Invariant.P1_DURABLE, () -> oracle.checkAcknowledgedReadable("x", Set.of()));
  }

  @Test
  void optionalWriteThatWasSeenReplacesItsParent() {
    addWrite("a", 1);
    addWrite("b", 2, 1).isOptional = true;
    addWrite("c", 3, 2);
    assertRejected(Invariant.P2_REPLACED, 1, 3);
  }

  @Test
  void resolveIsConcurrentWithEditOfKeptVersion() {
    addWrite("a", 1);
    addWrite("b", 2);
    addWrite("a", 3, 1);
    addWrite("b", 1, 1, 2);
    assertAccepted(1, 3);
    assertRejected(Invariant.P3_CONCURRENT_KEPT, 3);
  }

  @Test
  void syncedClaimCoversOnlyEarlierAcknowledgements() {
    addWrite("a", 1);
    long before = history.advanceSequence();
    history.acknowledgeOperations("a", _ -> true);
    long after = history.advanceSequence();
    oracle.checkSynced("x", Set.of(), before, _ -> false);
    assertViolation(
        Invariant.P5_VISIBLE, () -> oracle.checkSynced("x", Set.of(), after, _ -> false));
  }

  @Test
  void unpublishedBytesMustStayOnDisk() {
    addWrite("a", 1);
    oracle.checkLocalBytesKept("a", 0, _ -> true);
    assertViolation(
        Invariant.I8_LOCAL_BYTES_KEPT, () -> oracle.checkLocalBytesKept("a", 0, _ -> false));
  }

  @Test
  void versionIsCollectableOnlyOneRetentionAfterItsReplacement() {
    Duration retention = Duration.ofNanos(10);
    Write first = addWrite("x", 1);
    timeNanos = 100;
    Write second = addWrite("y", 2, 1);
    timeNanos = 109;
    assertThat(history.mayBeCollected(first, retention)).isFalse();
    timeNanos = 110;
    assertThat(history.mayBeCollected(first, retention)).isTrue();
    assertThat(history.mayBeCollected(second, retention)).isFalse();
  }

  @Test
  void choiceKeepsAVersionAgainstAnotherUsersDeleteOnly() {
    Write kept = addWrite("a", 1);
    addWrite("b", 2);
    addWrite("b", Write.NO_CONTENT, 1, 2);
    assertRejected(Invariant.P2_REPLACED, 1);
    kept.choices.add(addWrite("a", Write.NO_CONTENT, 2));
    assertAccepted(1);
    assertRejected(Invariant.P2_REPLACED, 2);
    addWrite("a", Write.NO_CONTENT, 1);
    assertRejected(Invariant.P2_REPLACED, 1);
  }

  @Test
  void choiceKeepsNoVersionAgainstItsEdit() {
    Write kept = addWrite("a", 1);
    addWrite("b", 2);
    kept.choices.add(addWrite("a", Write.NO_CONTENT, 2));
    addWrite("b", 3, 1);
    assertAccepted(3);
    assertRejected(Invariant.P2_REPLACED, 1, 3);
  }

  @Test
  void versionPrecedesItsDirectorysRenameOnlyUntilTheDevicesConverge() {
    history.renames.addRename("draft", "final", true);
    Write save = history.addWrite("a", new VersionKey("final/p", 1), List.of());
    history.renames.allowOldDirectory(save, "other/p");
    history.renames.allowOldDirectory(save, "draft/p");
    assertThat(save.earlyPaths).containsExactly("draft/p");
    Set<VersionKey> shown = Set.of(new VersionKey("draft/p", 1));
    assertViolation(Invariant.RENAME, () -> oracle.checkConverged("x", shown, _ -> true));
  }

  static void assertViolation(Invariant expected, Runnable check) {
    assertThatThrownBy(check::run)
        .isInstanceOfSatisfying(
            Violation.class, violation -> assertThat(violation.getInvariant()).isEqualTo(expected));
  }

  private Write addWrite(String machine, int contentId, int... seenContentIds) {
    return history.addWrite(machine, new VersionKey("p", contentId), toKeys(seenContentIds));
  }

  private void assertAccepted(int... shownContentIds) {
    assertThatCode(() -> oracle.checkConverged("x", Set.copyOf(toKeys(shownContentIds)), _ -> true))
        .doesNotThrowAnyException();
  }

  private void assertRejected(Invariant expected, int... shownContentIds) {
    assertViolation(
        expected, () -> oracle.checkConverged("x", Set.copyOf(toKeys(shownContentIds)), _ -> true));
  }

  private static List<VersionKey> toKeys(int... contentIds) {
    return Arrays.stream(contentIds).mapToObj(id -> new VersionKey("p", id)).toList();
  }
}
