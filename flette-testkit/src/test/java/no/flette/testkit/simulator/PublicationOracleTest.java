package no.flette.testkit.simulator;

import static no.flette.testkit.simulator.OracleTest.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import no.flette.testkit.simulator.Violation.Invariant;
import org.junit.jupiter.api.Test;

/** Feeds the oracle records with and without a user's action. */
class PublicationOracleTest {
  private static final VersionKey KEY = new VersionKey("a.dwg", 1);

  private final EntryActions actions = new EntryActions();
  private final AtomicLong nanos = new AtomicLong();
  private final History history = new History(() -> nanos.addAndGet(1_000_000_000));

  @Test
  void onlyItsAuthorPublishesASaveAndOnlyUntilItIsAcknowledged() {
    history.addWrite("x", KEY, List.of());
    createOracle("x").checkEdit("a.dwg", List.of(1));
    assertUnexplained(() -> createOracle("x").checkEdit("a.dwg", List.of()));
    assertUnexplained(() -> createOracle("y").checkEdit("a.dwg", List.of(1)));
    history.acknowledgeOperations("x", _ -> true);
    assertUnexplained(() -> createOracle("x").checkEdit("a.dwg", List.of(1)));
  }

  @Test
  void deleteNeedsAnActionOfTheSameUserAtTheSamePath() {
    history.addWrite("x", KEY, List.of());
    history.acknowledgeOperations("x", _ -> true);
    history.addWrite("y", new VersionKey("a.dwg", Write.NO_CONTENT), List.of(KEY));
    createOracle("y").checkDelete("a.dwg", false);
    createOracle("y").checkDelete("removed", true);
    assertUnexplained(() -> createOracle("y").checkDelete("removed", false));
    assertUnexplained(() -> createOracle("y").checkDelete("removed/unseen.dwg", false));
    assertUnexplained(() -> createOracle("x").checkDelete("a.dwg", false));
  }

  @Test
  void editAtARenameTargetIsRepublishedOnlyAfterAnIndexLoss() {
    history.addWrite("x", KEY, List.of());
    Write target = renameFile();
    Write edit = history.addWrite("x", new VersionKey("a.dwg", 2), List.of(KEY));
    assertUnexplained(() -> createOracle("y").checkEdit("b.dwg", List.of(2)));
    assertThat(edit.duplicatePaths).isEmpty();
    history.forgetBase(target);
    createOracle("y").checkEdit("b.dwg", List.of(2));
    assertUnexplained(() -> createOracle("y").checkEdit("a.dwg", List.of(2)));
    assertUnexplained(() -> createOracle("z").checkEdit("b.dwg", List.of(2)));
    assertThat(edit.duplicatePaths).containsExactly("b.dwg");
  }

  @Test
  void emptyDirectoryAtARenameTargetIsADuplicateOnlyAfterAnIndexLoss() {
    VersionKey source = new VersionKey("d/a.dwg", 1);
    history.addWrite("x", source, List.of());
    Write delete = history.addWrite("y", new VersionKey("d/a.dwg", 0), List.of(source));
    Write target = history.addWrite("y", new VersionKey("e/a.dwg", 1), List.of());
    history.pairWrites(history.renames.addRename("d", "e", true), delete, target);
    actions.addAction(EntryActions.Kind.RENAME_DIRECTORY, "e", history.advanceSequence());
    Write created = history.addWrite("x", new VersionKey("d/empty-2", 2), List.of());
    createOracle("y").checkDirectory("e/empty-2", false);
    assertThat(created.duplicatePaths).isEmpty();
    history.forgetBase(target);
    createOracle("y").checkDirectory("e/empty-2", false);
    assertThat(created.duplicatePaths).containsExactly("e/empty-2");
  }

  @Test
  void blockedNewNameLeavesOnlyItsOwnOldNameUnacknowledged() {
    Write save = history.addWrite("y", KEY, List.of());
    renameFile();
    assertThat(save.possibleChildren.getFirst().mayBeQueuedAt("b.dwg")).isTrue();
    assertThat(save.possibleChildren.getFirst().mayBeQueuedAt("c.dwg")).isFalse();
    assertThat(save.mayBeQueuedAt("b.dwg")).isFalse();
    assertThat(save.renameTargets.getFirst().mayBeQueuedAt("a.dwg")).isTrue();
    assertThat(save.renameTargets.getFirst().mayBeQueuedAt("c.dwg")).isFalse();
  }

  @Test
  void touchedVersionIsRepublishedOnlyIfItIsOverwrittenWithoutAnIndex() {
    history.addWrite("x", KEY, List.of());
    Write edit = history.addWrite("y", new VersionKey("a.dwg", 2), List.of(KEY));
    actions.addAction(EntryActions.Kind.TOUCH_FILE, "a.dwg", history.advanceSequence());
    assertUnexplained(() -> createOracle("y").checkEdit("a.dwg", List.of(1)));
    history.forgetBase(edit);
    createOracle("y").checkEdit("a.dwg", List.of(1));
    assertUnexplained(() -> createOracle("z").checkEdit("a.dwg", List.of(1)));
  }

  @Test
  void onlyANewFileMovesBackToARenamedDirectorysName() {
    VersionKey old = new VersionKey("removed/a.dwg", 1);
    history.addWrite("y", old, List.of());
    Write delete = history.addWrite("y", new VersionKey(old.path(), 0), List.of(old));
    Write target = history.addWrite("y", new VersionKey("e/a.dwg", 1), List.of());
    history.pairWrites(history.renames.addRename("removed", "e", true), delete, target);
    actions.addAction(EntryActions.Kind.RENAME_DIRECTORY, "e", history.advanceSequence());
    assertUnexplained(() -> createOracle("y").checkMove("removed/b.dwg", List.of(1), false, 0));
    history.addWrite("y", new VersionKey("removed/b.dwg", 2), List.of());
    createOracle("y").checkMove("removed/b.dwg", List.of(1), false, 0);
    assertUnexplained(() -> createOracle("x").checkMove("removed/b.dwg", List.of(1), false, 0));
  }

  @Test
  void fileInAnEmptyRenamedDirectoryIsRepublishedOnlyAfterAnIndexLoss() {
    history.renames.addRename("d", "e", true);
    actions.addAction(EntryActions.Kind.RENAME_DIRECTORY, "e", history.advanceSequence());
    history.addWrite("x", new VersionKey("d/a.dwg", 1), List.of());
    assertUnexplained(() -> createOracle("y").checkEdit("e/a.dwg", List.of(1)));
    actions.addAction(EntryActions.Kind.FORGET_RENAME, "e", history.advanceSequence());
    createOracle("y").checkEdit("e/a.dwg", List.of(1));
    assertUnexplained(() -> createOracle("y").checkEdit("d/a.dwg", List.of(1)));
  }

  @Test
  void twoQueuedRenamesToOnePathExplainTwoMoves() {
    history.addWrite("y", KEY, List.of());
    renameFile();
    renameFile();
    long sealSequence = history.advanceSequence();
    createOracle("y").checkMove("b.dwg", List.of(1), false, 0);
    createOracle("y").checkMove("b.dwg", List.of(1), false, sealSequence);
    assertUnexplained(() -> createOracle("y").checkMove("b.dwg", List.of(1), false, sealSequence));
  }

  @Test
  void saveExplainsOneRecord() {
    history.addWrite("x", KEY, List.of());
    createOracle("x").checkEdit("a.dwg", List.of(1));
    assertUnexplained(() -> createOracle("x").checkEdit("a.dwg", List.of(1)));
  }

  @Test
  void repeatableVersionExplainsItsDirectoryOnAnyMachine() {
    Write write = history.addWrite("x", new VersionKey("d/a.dwg", 1), List.of());
    history.acknowledgeOperations("x", _ -> true);
    assertUnexplained(() -> createOracle("y").checkDirectory("d", false));

    write.isRepeatable = true;

    createOracle("y").checkDirectory("d", false);
    assertUnexplained(() -> createOracle("y").checkDirectory("e", false));
  }

  @Test
  void saveExplainsTheDirectoryToWhichAColleagueHasMovedIt() {
    history.addWrite("x", new VersionKey("d/a.dwg", 1), List.of());
    assertUnexplained(() -> createOracle("x").checkDirectory("archive", false));

    history.renames.addRename("d", "archive/r", true).machine = "y";

    createOracle("x").checkDirectory("archive", false);
    assertUnexplained(() -> createOracle("z").checkDirectory("archive", false));
  }

  @Test
  void renameExplainsTheDirectoryOfItsSourceUntilItsTargetIsAcknowledged() {
    Write delete = history.addWrite("x", new VersionKey("d/a.dwg", Write.NO_CONTENT), List.of());
    Write target = history.addWrite("x", new VersionKey("b.txt", 1), List.of());
    history.pairWrites(history.renames.addRename("d/a.dwg", "b.txt", false), delete, target);
    delete.acknowledgedSequence = history.advanceSequence();
    createOracle("x").checkDirectory("d", false);
    history.acknowledgeOperations("x", _ -> true);
    assertUnexplained(() -> createOracle("x").checkDirectory("d", false));
  }

  @Test
  void onlyARejectedVersionMayBeDeletedBeforeTheNewNameOfTheKeptOne() {
    Write kept = history.addWrite("y", KEY, List.of());
    renameFile();
    assertViolation(Invariant.RENAME, () -> createOracle("y").checkRejection("a.dwg"));

    kept.isResolution = true;

    createOracle("y").checkRejection("a.dwg");
    assertViolation(Invariant.RENAME, () -> createOracle("y").checkDelete("a.dwg", false));
  }

  @Test
  void moveDoesNotPublishALaterRenameOverItsTarget() {
    history.addWrite("x", KEY, List.of());
    Write moved = renameFile();
    Write delete = history.addWrite("y", new VersionKey("c.dwg", Write.NO_CONTENT), List.of());
    Write later = history.addWrite("y", new VersionKey("b.dwg", 2), List.of(moved.getKey()));
    history.pairWrites(history.renames.addRename("c.dwg", "b.dwg", false), delete, later);
    later.replacesFile = true;

    createOracle("y").checkMove("b.dwg", List.of(1), false, 0);

    assertThat(moved.isPublished()).isTrue();
    assertThat(later.isPublished()).isFalse();
  }

  @Test
  void onlyARecentChangeWithoutInodeNumbersHidesARename() {
    assertThat(RenameRules.isUntraceable(false, 1_000_000)).isTrue();
    assertThat(RenameRules.isUntraceable(true, 1_000_000)).isFalse();
    assertThat(RenameRules.isUntraceable(false, 1_000_000_000)).isFalse();
  }

  @Test
  void crashHidesOnlyTheRenameOfAnOwnRecentUnpublishedSave() {
    Write source = history.addWrite("y", KEY, List.of());
    nanos.addAndGet(-999_000_000 - 1_000_000_000);
    Write target = renameFile();
    assertThat(RenameRules.renamesUnrecordedSave(target)).isTrue();
    source.publishedSequence = history.advanceSequence();
    assertThat(RenameRules.renamesUnrecordedSave(target)).isFalse();
  }

  @Test
  void twoSavesExplainTwoRecordsInAnyOrder() {
    history.addWrite("x", KEY, List.of());
    PublicationOracle earlierSegment = createOracle("x");
    history.addWrite("x", KEY, List.of(KEY));
    createOracle("x").checkEdit("a.dwg", List.of(1));
    earlierSegment.checkEdit("a.dwg", List.of(1));
    assertUnexplained(() -> createOracle("x").checkEdit("a.dwg", List.of(1)));
  }

  @Test
  void saveExplainsADeleteOnlyOnceItIsPublished() {
    history.addWrite("x", KEY, List.of());
    assertUnexplained(() -> createOracle("x").checkDelete("a.dwg", false));
    createOracle("x").checkEdit("a.dwg", List.of(1));
    createOracle("x").checkDelete("a.dwg", false);
  }

  @Test
  void renameMustBeAMoveUnlessItsOldNameIsReused() {
    history.addWrite("x", KEY, List.of());
    Write target = renameFile();
    assertViolation(Invariant.RENAME, () -> createOracle("y").checkEdit("b.dwg", List.of(1)));
    history.addWrite("y", new VersionKey("a.dwg", 2), List.of());
    assertThat(RenameRules.requiresMove(history, target)).isFalse();
  }

  @Test
  void renameExplainsOneMove() {
    history.addWrite("x", KEY, List.of());
    assertUnexplained(() -> createOracle("y").checkMove("b.dwg", List.of(1), false, 0));
    renameFile();
    long sequence = history.advanceSequence();
    createOracle("y").checkMove("b.dwg", List.of(1), false, 0);
    assertUnexplained(() -> createOracle("y").checkMove("b.dwg", List.of(1), false, sequence));
  }

  @Test
  void renameExplainsOneMoveOfEachFileOfAConflict() {
    history.addWrite("x", KEY, List.of());
    long earlierMoveSequence = history.advanceSequence();
    renameFile();
    long sequence = history.advanceSequence();
    createOracle("y").checkMove("b.dwg", List.of(1), false, 0);
    createOracle("y").checkMove("b.dwg", List.of(1), false, earlierMoveSequence);
    assertUnexplained(() -> createOracle("y").checkMove("b.dwg", List.of(1), false, sequence));
  }

  @Test
  void entriesMoveOnlyWithADirectoryThatTheUserRenamed() {
    assertUnexplained(() -> createOracle("y").checkDirectory("final", true));
    history.renames.addRename("draft", "final", true).machine = "y";
    actions.addAction(EntryActions.Kind.RENAME_DIRECTORY, "final", 1);
    createOracle("y").checkDirectory("final", true);
    createOracle("y").checkMove("final/unselected.dwg", List.of(1), false, 0);
    createOracle("y").checkMove("final/a.dwg", List.of(1), true, 0);
    assertUnexplained(() -> createOracle("y").checkMove("final/a.dwg", List.of(1), false, 0));
    for (boolean isGuarded : List.of(false, true)) {
      assertUnexplained(
          () -> createOracle("y").checkMove("other/unselected.dwg", List.of(1), isGuarded, 0));
      assertUnexplained(
          () -> createOracle("z").checkMove("final/unselected.dwg", List.of(1), isGuarded, 0));
    }
    assertUnexplained(() -> createOracle("z").checkDirectory("final", true));
  }

  @Test
  void directoryNeedsAnActionInOrBelowIt() {
    history.addWrite("x", new VersionKey("d/e/a.dwg", 1), List.of());
    createOracle("x").checkDirectory("d", false);
    assertUnexplained(() -> createOracle("x").checkDirectory("d", true));
    assertUnexplained(() -> createOracle("y").checkDirectory("d", false));
    actions.addAction(EntryActions.Kind.USE_DIRECTORY, "d", 1);
    createOracle("y").checkDirectory("d", false);
    assertUnexplained(() -> createOracle("y").checkDirectory("d/e", false));
  }

  @Test
  void attributeNeedsATouchOfItsFile() {
    actions.addAction(EntryActions.Kind.TOUCH_FILE, "a.dwg", 1);
    createOracle("y").checkAttribute("a.dwg");
    assertUnexplained(() -> createOracle("y").checkAttribute("b.dwg"));
  }

  @Test
  void choiceExplainsAKeepAndNoSave() {
    history.addWrite("x", KEY, List.of());
    assertUnexplained(() -> createOracle("y").checkChoice("a.dwg"));
    history.addWrite("y", new VersionKey("a.dwg", Write.NO_CONTENT), List.of(KEY));
    createOracle("y").checkChoice("a.dwg");
    assertUnexplained(() -> createOracle("y").checkEdit("a.dwg", List.of(1)));
  }

  @Test
  void renameAgainstADeleteExplainsNoSave() {
    history.addWrite("x", KEY, List.of());
    renameFile();
    history.addWrite("x", new VersionKey("a.dwg", Write.NO_CONTENT), List.of(KEY));
    assertUnexplained(() -> createOracle("z").checkEdit("b.dwg", List.of(1)));
    assertViolation(Invariant.RENAME, () -> createOracle("y").checkEdit("b.dwg", List.of(1)));
  }

  @Test
  void directoryAtTheOldNameWaitsForTheNewName() {
    history.addWrite("x", KEY, List.of());
    renameFile();
    history.addWrite("y", new VersionKey("a.dwg/x.txt", 2), List.of());
    assertViolation(Invariant.RENAME, () -> createOracle("y").checkDelete("a.dwg", false));
  }

  @Test
  void deleteOfARenameWaitsForTheNewName() {
    history.addWrite("x", KEY, List.of());
    history.forgetBase(renameFile());
    assertViolation(Invariant.RENAME, () -> createOracle("y").checkDelete("a.dwg", false));
    createOracle("y").checkEdit("b.dwg", List.of(1));
    createOracle("y").checkDelete("a.dwg", false);
  }

  @Test
  void waitCoversNoActionAtAnIgnoredPath() {
    actions.addAction(EntryActions.Kind.TOUCH_FILE, "a.dwg", 1);
    actions.addAction(EntryActions.Kind.TOUCH_FILE, "ignored.dwg", 2);
    actions.acknowledgeActions(3, "ignored.dwg"::equals);
    EntryActions queued = actions.selectQueuedActions(0);
    assertThat(queued.hasAction(EntryActions.Kind.TOUCH_FILE, "a.dwg"::equals)).isFalse();
    assertThat(queued.hasAction(EntryActions.Kind.TOUCH_FILE, "ignored.dwg"::equals)).isTrue();
  }

  @Test
  void reuseOfTheFirstNameExcusesASecondRenameUntilTheFirstIsPublished() {
    history.addWrite("x", KEY, List.of());
    VersionKey intermediate = renameFile().getKey();
    history.getWrites("b.dwg").forEach(write -> write.publishedSequence = write.sequence);
    Write delete =
        history.addWrite("y", new VersionKey("b.dwg", Write.NO_CONTENT), List.of(intermediate));
    Write target = history.addWrite("y", new VersionKey("c.dwg", 1), List.of());
    history.pairWrites(history.renames.addRename("b.dwg", "c.dwg", false), delete, target);
    assertThat(RenameRules.requiresMove(history, target)).isTrue();
    history.addWrite("y", new VersionKey("a.dwg", 2), List.of());
    assertThat(RenameRules.requiresMove(history, target)).isFalse();
    createOracle("y").checkMove("b.dwg", List.of(1), false, 0);
    assertThat(RenameRules.requiresMove(history, target)).isTrue();
  }

  @Test
  void unpublishedResolutionExplainsADeleteOnlyOnceItsUserHasOverwrittenIt() {
    history.addWrite("x", KEY, List.of()).isResolution = true;
    assertUnexplained(() -> createOracle("x").checkDelete("a.dwg", false));
    history.addWrite("x", new VersionKey("a.dwg", 2), List.of(KEY));
    createOracle("x").checkDelete("a.dwg", false);
  }

  @Test
  void overwrittenSaveExplainsADeleteOnlyIfItReplacedDuplicates() {
    VersionKey shared = new VersionKey("b.dwg", 7);
    VersionKey saved = new VersionKey("b.dwg", 8);
    VersionKey savedElsewhere = new VersionKey("b.dwg", 9);
    history.addWrite("v", shared, List.of());
    history.addWrite("x", saved, List.of(shared));
    history.addWrite("x", new VersionKey("b.dwg", 10), List.of(saved));
    assertUnexplained(() -> createOracle("x").checkDelete("b.dwg", false));

    history.addWrite("u", shared, List.of());
    history.addWrite("y", savedElsewhere, List.of(shared));
    assertUnexplained(() -> createOracle("y").checkDelete("b.dwg", false));
    history.addWrite("y", new VersionKey("b.dwg", 11), List.of(savedElsewhere));
    createOracle("y").checkDelete("b.dwg", false);
  }

  @Test
  void resolutionExcusesNoDeleteBeforeTheNewNameOfItsFile() {
    history.addWrite("y", KEY, List.of()).isResolution = true;
    renameFile();
    assertViolation(Invariant.RENAME, () -> createOracle("y").checkDelete("a.dwg", false));
  }

  @Test
  void ignoredFilesAreLeaks() {
    for (String path : List.of("secret-1-2.xlsx", "a.dwg.tmp", ".~lock.a.dwg#")) {
      assertViolation(Invariant.NO_LEAK, () -> createOracle("x").checkEdit(path, List.of()));
    }
  }

  private Write renameFile() {
    return renameFile(KEY);
  }

  private Write renameFile(VersionKey source) {
    Write delete =
        history.addWrite("y", new VersionKey("a.dwg", Write.NO_CONTENT), List.of(source));
    Write target = history.addWrite("y", new VersionKey("b.dwg", source.contentId()), List.of());
    history.pairWrites(history.renames.addRename("a.dwg", "b.dwg", false), delete, target);
    return target;
  }

  private PublicationOracle createOracle(String machine) {
    return new PublicationOracle(
        history,
        machine,
        history.advanceSequence(),
        Set.of("removed"),
        machine.equals("y") ? actions : new EntryActions(),
        List.of(),
        _ -> false,
        path -> path.endsWith("unselected.dwg"));
  }

  private static void assertUnexplained(Runnable check) {
    assertViolation(Invariant.I10_USER_ACTION, check);
  }
}
