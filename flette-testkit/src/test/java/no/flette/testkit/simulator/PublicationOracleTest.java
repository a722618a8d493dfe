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
    history.addWrite("x", new VersionKey("a.dwg", 2), List.of(KEY));
    assertUnexplained(() -> createOracle("y").checkEdit("b.dwg", List.of(2)));
    assertUnexplained(() -> createOracle("y").checkRepublication("b.dwg", List.of(2)));
    history.forgetBase(target);
    createOracle("y").checkEdit("b.dwg", List.of(2));
    assertUnexplained(() -> createOracle("y").checkEdit("a.dwg", List.of(2)));
    assertUnexplained(() -> createOracle("z").checkEdit("b.dwg", List.of(2)));
    assertUnexplained(() -> createOracle("z").checkRepublication("b.dwg", List.of(2)));
    createOracle("y").checkRepublication("b.dwg", List.of(2));
  }

  @Test
  void saveExplainsOneRecord() {
    history.addWrite("x", KEY, List.of());
    createOracle("x").checkEdit("a.dwg", List.of(1));
    assertUnexplained(() -> createOracle("x").checkEdit("a.dwg", List.of(1)));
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
    assertUnexplained(() -> createOracle("y").checkMove("b.dwg", 0, 0));
    renameFile();
    long sequence = history.advanceSequence();
    createOracle("y").checkMove("b.dwg", 0, 0);
    assertUnexplained(() -> createOracle("y").checkMove("b.dwg", 0, sequence));
  }

  @Test
  void renameExplainsOneMoveOfEachFileOfAConflict() {
    history.addWrite("x", KEY, List.of());
    long earlierMoveSequence = history.advanceSequence();
    renameFile();
    long sequence = history.advanceSequence();
    createOracle("y").checkMove("b.dwg", 0, 0);
    createOracle("y").checkMove("b.dwg", 0, earlierMoveSequence);
    assertUnexplained(() -> createOracle("y").checkMove("b.dwg", 0, sequence));
  }

  @Test
  void unselectedFileMovesOnlyWithADirectoryThatItsUserRenamed() {
    history.renames.addRename("draft", "final", true).machine = "y";
    createOracle("y").checkMove("final/unselected.dwg", 0, 0);
    assertUnexplained(() -> createOracle("y").checkMove("final/a.dwg", 0, 0));
    assertUnexplained(() -> createOracle("z").checkMove("final/unselected.dwg", 0, 0));
  }

  @Test
  void onlyARenameAgainstADeleteIsRepublished() {
    history.addWrite("x", KEY, List.of());
    renameFile();
    assertUnexplained(() -> createOracle("z").checkRepublication("b.dwg", List.of(1)));
    history.addWrite("x", new VersionKey("a.dwg", Write.NO_CONTENT), List.of(KEY));
    createOracle("z").checkRepublication("b.dwg", List.of(1));
    assertUnexplained(() -> createOracle("z").checkEdit("b.dwg", List.of(1)));
  }

  @Test
  void baseOfARenamedEditIsRepublishedOnlyUntilTheEditIsAcknowledged() {
    history.addWrite("x", KEY, List.of());
    Write edit = history.addWrite("y", new VersionKey("a.dwg", 2), List.of(KEY));
    renameFile(edit.getKey());
    history.addWrite("x", new VersionKey("a.dwg", Write.NO_CONTENT), List.of(KEY));
    createOracle("z").checkRepublication("b.dwg", List.of(1));
    history.acknowledgeOperations("y", _ -> true);
    assertUnexplained(() -> createOracle("z").checkRepublication("b.dwg", List.of(1)));
  }

  @Test
  void movedCopyIsRepublishedOnlyAtItsOwnersTargetAndAfterTheDeleteOfAMainFile() {
    history.addWrite("y", KEY, List.of());
    Write copy = history.addWrite("x", new VersionKey("a.dwg", 2), List.of());
    Write target = renameFile();
    Write delete =
        history.addWrite("x", new VersionKey("a.dwg", Write.NO_CONTENT), List.of(copy.getKey()));
    assertUnexplained(() -> createOracle("z").checkRepublication("b.dwg", List.of(2)));
    copy.ownerTargets.add(target);
    createOracle("z").checkRepublication("b.dwg", List.of(2));
    assertUnexplained(() -> createOracle("z").checkRepublication("a.dwg", List.of(2)));
    delete.isCopyDelete = true;
    assertUnexplained(() -> createOracle("z").checkRepublication("b.dwg", List.of(2)));
    Write main = history.addWrite("x", new VersionKey("a.dwg", 3), List.of());
    history.addWrite("x", new VersionKey("a.dwg", Write.NO_CONTENT), List.of(main.getKey()));
    createOracle("z").checkRepublication("b.dwg", List.of(2));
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
        List.of(),
        _ -> false,
        path -> path.endsWith("unselected.dwg"));
  }

  private static void assertUnexplained(Runnable check) {
    assertViolation(Invariant.I10_USER_ACTION, check);
  }
}
