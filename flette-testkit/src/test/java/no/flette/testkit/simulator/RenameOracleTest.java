package no.flette.testkit.simulator;

import static no.flette.testkit.simulator.OracleTest.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Set;
import no.flette.testkit.simulator.Violation.Invariant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Feeds the oracle good and bad outcomes of changes that all start from content 1 at one path. */
class RenameOracleTest {
  private static final String PATH = "draft/a.dwg";
  private static final VersionKey ORIGINAL = new VersionKey(PATH, 1);

  private final History history = new History(() -> 0);
  private final Oracle oracle = new Oracle(history);

  @BeforeEach
  void writeOriginal() {
    history.addWrite("w", ORIGINAL, List.of());
  }

  @Test
  void editMayFollowButMustSurvive() {
    renamePath("x", PATH, "b.dwg");
    changeOriginal("y", 2);
    assertAccepted(new VersionKey("b.dwg", 2));
    assertRejected(Invariant.P4_UNSEEN_KEPT, new VersionKey("b.dwg", 1));
  }

  @Test
  void versionAppearsOnlyWhereRenamesLead() {
    renamePath("x", "draft", "final");
    renamePath("y", PATH, "draft/b.dwg");
    renamePath("z", PATH, "draft/a.bak");
    changeOriginal("w", 2);
    assertThat(history.findVersions(new VersionKey("final/b.dwg", 2))).hasSize(1);
    assertThat(history.findVersions(new VersionKey("final/c.dwg", 2))).isEmpty();
    assertThat(history.findVersions(new VersionKey("draft/a.bak", 2))).isEmpty();
  }

  @Test
  void oldNameMustDisappear() {
    renamePath("x", PATH, "b.dwg");
    assertRejected(Invariant.P2_REPLACED, ORIGINAL, new VersionKey("b.dwg", 1));
  }

  @Test
  void editAfterARenameReplacesTheVersion() {
    renamePath("x", PATH, "b.dwg");
    history.addWrite("y", new VersionKey("b.dwg", 2), List.of(new VersionKey("b.dwg", 1)));
    assertRejected(Invariant.P2_REPLACED, new VersionKey("b.dwg", 1), new VersionKey("b.dwg", 2));
  }

  @Test
  void twoRenamesMustLeaveOneName() {
    renamePath("x", "draft", "final");
    renamePath("y", "draft", "issued");
    assertAccepted(new VersionKey("issued/a.dwg", 1));
    assertRejected(Invariant.P5_VISIBLE);
  }

  @Test
  void eitherRenameOfARenamedDirectoryMayWin() {
    renamePath("x", "draft", "final");
    for (String target : List.of("issued", "sent")) {
      Write delete =
          history.addWrite(
              target,
              new VersionKey("final/a.dwg", Write.NO_CONTENT),
              List.of(new VersionKey("final/a.dwg", 1)));
      Write save = history.addWrite(target, new VersionKey(target + "/a.dwg", 1), List.of());
      history.pairWrites(history.renames.addRename("final", target, true), delete, save);
      history.acknowledgeOperations(target, _ -> true);
    }
    assertAccepted(new VersionKey("issued/a.dwg", 1));
    assertAccepted(new VersionKey("sent/a.dwg", 1));
    assertRejected(Invariant.P5_VISIBLE);
  }

  @Test
  void deleteMayFollowADirectory() {
    renamePath("x", "draft", "final");
    changeOriginal("y", Write.NO_CONTENT);
    assertAccepted();
  }

  @Test
  void renamedFileMustSurviveADelete() {
    renamePath("x", PATH, "b.dwg");
    changeOriginal("y", Write.NO_CONTENT);
    assertAccepted(new VersionKey("b.dwg", 1));
    assertRejected(Invariant.P5_VISIBLE);
  }

  @Test
  void versionFollowsOnlyUnpublishedRenamesThroughAnotherExtension() {
    Write first = renameFile("x", ORIGINAL, "b.txt");
    history.addWrite("x", new VersionKey("b.txt", 2), List.of(first.getKey()));
    history.addWrite("x", new VersionKey("b.txt", 3), List.of(new VersionKey("b.txt", 2)));
    long sequence = history.advanceSequence();
    renameFile("x", new VersionKey("b.txt", 3), "c.dwg");
    assertThat(history.findVersions(new VersionKey("c.dwg", 1))).containsExactly(first);
    assertThat(history.findVersions(new VersionKey("d.dwg", 1))).isEmpty();
    assertRejected(Invariant.P2_REPLACED, new VersionKey("c.dwg", 1), new VersionKey("c.dwg", 3));
    first.publishedSequence = sequence;
    assertThat(history.findVersions(new VersionKey("c.dwg", 1))).isEmpty();
  }

  @Test
  void editUnderAnotherExtensionReplacesAConcurrentlyRenamedVersionOnlyAsPartOfOneMove() {
    renameFile("y", ORIGINAL, "e.dwg");
    Write first = renameFile("x", ORIGINAL, "b.txt");
    history.addWrite("x", new VersionKey("b.txt", 2), List.of(first.getKey()));
    history.addWrite("x", new VersionKey("b.txt", 3), List.of(new VersionKey("b.txt", 2)));
    assertRejected(Invariant.P6_INTACT, new VersionKey("b.txt", 3));
    renameFile("x", new VersionKey("b.txt", 3), "c.dwg");
    assertAccepted(new VersionKey("c.dwg", 3));
  }

  @Test
  void renamedVersionMayLoseToADeleteOnlyIfAnotherVersionIsAtItsNewName() {
    history.addWrite("z", new VersionKey(PATH, 2), List.of());
    renamePath("x", PATH, "b.dwg");
    changeOriginal("y", Write.NO_CONTENT);
    assertAccepted(new VersionKey("b.dwg", 2));
    assertRejected(Invariant.P5_VISIBLE, new VersionKey(PATH, 2));
    renameFile("z", new VersionKey(PATH, 2), "c.txt");
    assertRejected(Invariant.P5_VISIBLE, new VersionKey("c.txt", 2));
  }

  @Test
  void queuedDeleteMovesOnlyWithALaterDirectoryRenameOfItsOwnUser() {
    renamePath("x", "draft", "final");
    Write delete = changeOriginal("y", Write.NO_CONTENT);
    history.moveQueuedWrites("z", "draft", "issued");
    history.moveQueuedWrites("y", "draft", "sent");
    assertThat(List.of("draft", "final", "issued", "sent/a.dwg", "sent/b.dwg"))
        .filteredOn(delete::mayBeQueuedAt)
        .containsExactly("draft", "sent/a.dwg");
  }

  @Test
  void versionReturnsToAFormerPathOnlyAsAnEditOfAnotherFile() {
    renamePath("x", "draft", "final");
    VersionKey moved = new VersionKey("final/a.dwg", 1);
    Write target = renameFile("y", moved, PATH);
    assertThat(history.findVersions(moved)).doesNotContain(target);
    target.replacesFile = true;
    assertThat(history.findVersions(moved)).contains(target);
  }

  @Test
  void renamedVersionMayLoseToAConflictCopyThatWasDeletedAtItsNewName() {
    history.addWrite("z", new VersionKey(PATH, 2), List.of());
    renamePath("x", PATH, "b.dwg");
    changeOriginal("y", Write.NO_CONTENT);
    history.addWrite("y", new VersionKey(PATH, Write.NO_CONTENT), List.of(new VersionKey(PATH, 2)));
    assertRejected(Invariant.P5_VISIBLE);

    history.addWrite(
        "z", new VersionKey("b.dwg", Write.NO_CONTENT), List.of(new VersionKey("b.dwg", 2)));

    assertAccepted();
  }

  @Test
  void renamedVersionMayLoseToAConflictCopyFromAnEarlierPath() {
    history.renames.addRename("old", "draft", true);
    Write copy = history.addWrite("z", new VersionKey("old/a.dwg", 2), List.of());
    changeOriginal("y", Write.NO_CONTENT);
    Write target = renameFile("x", ORIGINAL, "b.dwg");
    history.acknowledgeOperations("x", _ -> true);
    assertRejected(Invariant.P5_VISIBLE, new VersionKey("b.dwg", 2));

    copy.ownerTargets.add(target);

    assertAccepted(new VersionKey("b.dwg", 2));
  }

  @Test
  void chosenVersionSurvivesTheRenameOfItsConflictCopyButNoMove() {
    Write original = history.getWrites().getFirst();
    renameFile("x", ORIGINAL, "b.dwg");
    addChoice(original);
    assertRejected(Invariant.P2_REPLACED, ORIGINAL, new VersionKey("b.dwg", 1));

    original.possibleChildren.getFirst().isCopyDelete = true;

    assertAccepted(ORIGINAL, new VersionKey("b.dwg", 1));
  }

  @Test
  void onlyAChosenVersionConflictsWithTheFileThatWasRenamedOverIt() {
    Write original = history.getWrites().getFirst();
    Write target = changeOriginal("x", 2);
    List<VersionKey> siblings = List.of(ORIGINAL, target.getKey());
    target.rename = history.renames.addRename("b.dwg", PATH, false);
    assertViolation(Invariant.P2_REPLACED, () -> oracle.checkConflictIsConcurrent("r", siblings));

    addChoice(original);
    oracle.checkConflictIsConcurrent("r", siblings);

    target.rename = history.renames.addRename("b.tmp", PATH, false);
    assertViolation(Invariant.P2_REPLACED, () -> oracle.checkConflictIsConcurrent("r", siblings));

    target.renameSources.add(history.addWrite("z", new VersionKey("b.tmp", 2), List.of()));
    oracle.checkConflictIsConcurrent("r", siblings);

    target.rename = null;
    assertViolation(Invariant.P2_REPLACED, () -> oracle.checkConflictIsConcurrent("r", siblings));
  }

  @Test
  void deletedEditReturnsToTheOldNameOnlyBrieflyAndBesideAConcurrentEdit() {
    Write target = renameFile("x", ORIGINAL, "b.dwg");
    Write edit = history.addWrite("x", new VersionKey("b.dwg", 2), List.of(target.getKey()));
    history.addWrite("x", new VersionKey("b.dwg", Write.NO_CONTENT), List.of(edit.getKey()));
    history.allowRevertedName(edit, PATH);
    assertThat(history.findVersions(new VersionKey(PATH, 2))).isEmpty();

    changeOriginal("y", 3);
    history.allowRevertedName(edit, PATH);

    assertThat(history.findVersions(new VersionKey(PATH, 2))).containsExactly(edit);
    assertRejected(Invariant.RENAME, new VersionKey(PATH, 2), new VersionKey(PATH, 3));
  }

  @Test
  void excludedFileOfARenamedDirectorySurvivesOnlyTheDeleteOfATree() {
    history.renames.addRename("draft", "final", true);
    history.getWrites().getFirst().unselectedTargets.add("final/a.dwg");
    Write delete = changeOriginal("y", Write.NO_CONTENT);
    assertRejected(Invariant.P2_REPLACED, new VersionKey("final/a.dwg", 1));

    delete.isTreeDelete = true;

    assertAccepted(new VersionKey("final/a.dwg", 1));
    assertRejected(Invariant.P2_REPLACED, ORIGINAL);
  }

  @Test
  void predecessorConflictsWithASaveOnlyIfItIsSparedAndChosenAgainstADelete() {
    Write original = history.getWrites().getFirst();
    Write edit = changeOriginal("x", 2);
    Write save = history.addWrite("x", new VersionKey(PATH, 3), List.of(edit.getKey()));
    Runnable check = () -> oracle.checkConflictIsConcurrent("r", List.of(ORIGINAL, save.getKey()));
    save.sparedVersions.add(original);
    assertViolation(Invariant.P2_REPLACED, check);
    addChoice(original);
    assertViolation(Invariant.P2_REPLACED, check);

    changeOriginal("z", Write.NO_CONTENT);
    check.run();

    save.sparedVersions.clear();
    assertViolation(Invariant.P2_REPLACED, check);
  }

  @Test
  void replacedVersionSurvivesOnlyWhereItsDuplicateWasPublished() {
    Write edit = changeOriginal("y", 2);
    history.addWrite("y", new VersionKey(PATH, 3), List.of(edit.getKey()));
    renamePath("x", PATH, "b.dwg");
    VersionKey successor = new VersionKey("b.dwg", 3);
    assertRejected(Invariant.P2_REPLACED, new VersionKey("b.dwg", 2), successor);

    edit.duplicatePaths.add("b.dwg");

    assertAccepted(new VersionKey("b.dwg", 2), successor);
    assertRejected(Invariant.P2_REPLACED, edit.getKey(), successor);
  }

  @Test
  void editReturnsToItsPathOnlyIfADeleteHasRemovedItsFilesRename() {
    Write edit = changeOriginal("y", 2);
    Write moved = renameFile("x", ORIGINAL, "e/b.dwg");
    Write delete =
        history.addWrite(
            "y",
            new VersionKey("e/b.dwg", Write.NO_CONTENT),
            List.of(new VersionKey("e/b.dwg", 2)));
    Write target = history.addWrite("y", new VersionKey("f/b.dwg", 2), List.of());
    history.pairWrites(history.renames.addRename("e", "f", true), delete, target);
    assertRejected(Invariant.P2_REPLACED, edit.getKey());

    history.addWrite("x", new VersionKey("e/b.dwg", Write.NO_CONTENT), List.of(moved.getKey()));

    assertAccepted(edit.getKey());
  }

  @Test
  void saveInheritsOnlyItsOwnUsersQueuedChoice() {
    addChoice(history.getWrites().getFirst());
    List<Write> saves = List.of(changeOriginal("y", 2), changeOriginal("z", 3));
    saves.forEach(Write::inheritQueuedChoices);
    history.acknowledgeOperations("y", _ -> true);
    Write later = changeOriginal("y", 4);
    later.inheritQueuedChoices();
    assertThat(saves.getFirst().choices).hasSize(1);
    assertThat(saves.getLast().choices).isEmpty();
    assertThat(later.choices).isEmpty();
  }

  @Test
  void editStaysInTheOldDirectoryOnlyIfAnotherRenamerHasReusedItsPath() {
    Write edit = changeOriginal("y", 2);
    for (Write version : List.of(history.getWrites().getFirst(), edit)) {
      String machine = version.equals(edit) ? "z" : "x";
      Write delete =
          history.addWrite(
              machine, new VersionKey(PATH, Write.NO_CONTENT), List.of(version.getKey()));
      Write target =
          history.addWrite(
              machine, new VersionKey(machine + "/a.dwg", version.contentId), List.of());
      history.pairWrites(history.renames.addRename("draft", machine, true), delete, target);
    }
    assertThat(RenameRules.mayKeepItsPath(history, edit)).isFalse();
    history.addWrite("z", new VersionKey(PATH, 3), List.of());
    assertThat(RenameRules.mayKeepItsPath(history, edit)).isFalse();

    history.addWrite("x", new VersionKey(PATH, 4), List.of());

    assertThat(RenameRules.mayKeepItsPath(history, edit)).isTrue();
  }

  @Test
  void predecessorConflictsWithAnEditOnlyAfterOppositeChoices() {
    Write original = history.getWrites().getFirst();
    Write edit = changeOriginal("x", 2);
    Runnable check = () -> oracle.checkConflictIsConcurrent("r", List.of(ORIGINAL, edit.getKey()));
    original.choices.add(
        history.addWrite("z", new VersionKey(PATH, Write.NO_CONTENT), List.of(edit.getKey())));
    assertViolation(Invariant.P2_REPLACED, check);

    addChoice(edit);

    check.run();
  }

  @Test
  void choiceSurvivesItsUsersEditOnlyOfTheFileThatARenameHasMade() {
    Write original = history.getWrites().getFirst();
    addChoice(original);
    renameFile("x", ORIGINAL, "b.dwg").replacesFile = true;
    Write edit =
        history.addWrite("y", new VersionKey("b.dwg", 2), List.of(new VersionKey("b.dwg", 1)));
    original.possibleChildren.remove(edit);
    assertAccepted(ORIGINAL, edit.getKey());

    original.possibleChildren.add(edit);

    assertRejected(Invariant.P2_REPLACED, ORIGINAL, edit.getKey());
  }

  @Test
  void racingDeleteOfACopyKeepsOnlyAPublishedSuccessor() {
    Write edit = changeOriginal("x", 2);
    history.addWrite("x", new VersionKey(PATH, Write.NO_CONTENT), List.of(edit.getKey()));
    Write delete = changeOriginal("y", Write.NO_CONTENT);
    delete.chooseSuccessors();
    assertRejected(Invariant.P2_REPLACED, edit.getKey());

    edit.publishedSequence = history.advanceSequence();
    delete.chooseSuccessors();

    assertAccepted(edit.getKey());
  }

  @Test
  void versionSurvivesOnlyAnEditOfItsDuplicate() {
    Write edit = changeOriginal("y", 2);
    renamePath("x", PATH, "b.dwg");
    history.getWrites().getLast().isOptional = true;
    VersionKey successor = new VersionKey("b.dwg", 3);
    history.addWrite("z", successor, List.of(new VersionKey("b.dwg", 2)));
    assertRejected(Invariant.P2_REPLACED, edit.getKey(), successor);

    edit.duplicatePaths.add("b.dwg");

    assertAccepted(edit.getKey(), successor);
  }

  @Test
  void renameYieldsToADeleteOnlyBesideAnEditOfTheSameFile() {
    Write edit = changeOriginal("y", 2);
    renamePath("x", "draft", "final");
    VersionKey second = new VersionKey("final/a.dwg", 3);
    history.addWrite("x", second, List.of(new VersionKey("final/a.dwg", 1)));
    history.addWrite("z", new VersionKey(second.path(), Write.NO_CONTENT), List.of(second));
    renameFile("x", second, "b.dwg");
    VersionKey moved = new VersionKey("b.dwg", 2);
    assertAccepted(moved);

    edit.certainParents.clear();

    assertRejected(Invariant.P6_INTACT, moved);
  }

  private void addChoice(Write version) {
    version.choices.add(
        history.addWrite("y", new VersionKey(version.path, Write.NO_CONTENT), List.of()));
  }

  /** Records an unacknowledged rename of {@code source}, and returns the write of its new name. */
  private Write renameFile(String machine, VersionKey source, String targetPath) {
    Write delete =
        history.addWrite(machine, new VersionKey(source.path(), Write.NO_CONTENT), List.of(source));
    Write target =
        history.addWrite(machine, new VersionKey(targetPath, source.contentId()), List.of());
    history.pairWrites(history.renames.addRename(source.path(), targetPath, false), delete, target);
    return target;
  }

  private Write changeOriginal(String machine, int contentId) {
    return history.addWrite(machine, new VersionKey(PATH, contentId), List.of(ORIGINAL));
  }

  private void renamePath(String machine, String source, String target) {
    Write delete = changeOriginal(machine, Write.NO_CONTENT);
    Write save =
        history.addWrite(machine, new VersionKey(PATH.replace(source, target), 1), List.of());
    history.pairWrites(
        history.renames.addRename(source, target, !source.equals(PATH)), delete, save);
    history.acknowledgeOperations(machine, _ -> true);
  }

  private void assertAccepted(VersionKey... shown) {
    assertThatCode(() -> oracle.checkConverged("r", Set.of(shown), _ -> true))
        .doesNotThrowAnyException();
  }

  private void assertRejected(Invariant expected, VersionKey... shown) {
    assertViolation(expected, () -> oracle.checkConverged("r", Set.of(shown), _ -> true));
  }
}
