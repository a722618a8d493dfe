package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.UndoStatus;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code alpha} undoes what {@code gamma} did concurrently with its colleagues. */
class UndoPredecessorScenarioTest extends BaseHistoryScenarioTest {
  /** The columns are the commands before and after the time, the tree and the skipped paths. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pause; beta rm a.dwg        | write a.dwg x; resume                                               |                 | 0
                                      | pause; beta write a.dwg y; beta rm a.dwg; write a.dwg x; resume     |                 | 0
                                      | pause; beta rm a.dwg; rm a.dwg; resume                              |                 | 0
                                      | pause; beta write a.dwg y; write a.dwg x; resume; keep a.dwg x      | a.dwg=y         | 0
                                      | pause; beta write a.dwg y; write a.dwg x; resume; keep a.dwg y      | a.dwg=y         | 0
                                      | pause; beta write a.dwg y; write a.dwg x; resume; reject y          | a.dwg=y         | 0
                                      | pause; beta write a.dwg y; write a.dwg x; resume; reject x          | a.dwg=y         | 0
                                      | pause; beta write a.dwg y; write a.dwg x; resume; rm D; write a.dwg z | a.dwg=y       | 0
                                      | pause; beta write a.dwg y; write a.dwg x; resume; beta reject y     | a.dwg=x         | 0
                                      | pause; beta write n.dwg y; write n.dwg x; resume; beta reject y     | a.dwg=a n.dwg=x | 0
                                      | pause; beta write n.dwg y; mv a.dwg n.dwg; resume; keep n.dwg a     | a.dwg=a n.dwg=y | 0
                                      | pause; beta write n.dwg y; mv a.dwg n.dwg; resume; keep n.dwg y     | a.dwg=a n.dwg=y | 0
          beta pause; beta rm a.dwg; alpha mv a.dwg b.dwg; beta resume | write b.dwg x                      | b.dwg=a         | 0
          beta pause; beta rm a.dwg; alpha mv a.dwg b.dwg; beta resume | rm b.dwg                           | b.dwg=a         | 0
                                      | mv a.dwg a.bak; beta write a.dwg y; rm D                            | a.bak=a a.dwg=y | 1
          """)
  void restoresWhatWouldBeShownWithoutTheDevice(
      @Nullable String earlierCommands, String commands, @Nullable String tree, int skippedCount)
      throws IOException {
    UndoStatus status = undoCommands(earlierCommands, commands);

    Map<String, String> expected = new TreeMap<>(Map.of("D/d.dwg", "d"));
    for (String file : tree == null ? new String[0] : tree.split(" ", -1)) {
      expected.put(file.split("=", -1)[0], file.split("=", -1)[1]);
    }
    assertThat(status.counts().skipped()).as("%s", status).isEqualTo(skippedCount);
    assertEverywhere(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          beta pause; alpha write a.dwg p; alpha write a.dwg q; beta write a.dwg y; beta resume | write a.dwg x
          | pause; mv a.dwg n.dwg; beta write n.dwg p; beta write n.dwg y; resume
          | pause; mv a.dwg n.dwg; write n.dwg x; beta write n.dwg p; beta write n.dwg y; resume
          | pause; mv D E; beta write E/n.dwg y; resume
          | mv D E; beta write D/n.dwg y
          """)
  void skipsWhatWouldChangeTheFileOfAColleague(@Nullable String earlierCommands, String commands)
      throws IOException {
    long sinceMillis = runHistory(earlierCommands, commands);
    Map<String, String> before = beta.readAllTexts();

    assertThat(undoAfterDryRun(sinceMillis).counts().skipped()).isPositive();

    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).isEqualTo(before);
  }

  /** The second rename of {@code gamma} makes it win. */
  @ParameterizedTest
  @CsvSource({
    "pause; beta mv a.dwg b.dwg; mv a.dwg x.dwg; mv x.dwg y.dwg; resume, b.dwg, D/d.dwg",
    "pause; beta mv D E; mv D X; mv X Y; resume, a.dwg, E/d.dwg"
  })
  void concurrentRenameOfAColleagueTakesEffect(String commands, String firstPath, String secondPath)
      throws IOException {
    undoCommands(null, commands);

    assertEverywhere(Map.of(firstPath, "a", secondPath, "d"));
  }

  @ParameterizedTest
  @CsvSource({"a.dwg, b.dwg", "D, E"})
  void listsWhatOnlyTheRenameHasKeptFromADelete(String path, String target) throws IOException {
    UndoStatus status =
        undoCommands(null, "pause; beta rm %s; mv %s %s; resume".formatted(path, path, target));

    assertThat(status.paths())
        .filteredOn(outcome -> outcome.outcome() == UndoStatus.Outcome.CHANGED_SINCE)
        .extracting(UndoStatus.PathOutcome::path)
        .containsExactly(path);
    assertEverywhere(Map.of("a.dwg", "a", "D/d.dwg", "d"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mv D E; write D/n.dwg x; mv a.dwg D/a.dwg",
        "write E/e.dwg x; mv D/d.dwg E/d.dwg; mv E F; mv D E"
      })
  void revertsRenamesThatReuseNames(String commands) throws IOException {
    undoCommands(null, commands);

    assertEverywhere(Map.of("a.dwg", "a", "D/d.dwg", "d"));
  }

  @Test
  void emptyFilesAreUnrelated() throws IOException {
    undoCommands("write empty ", "write a.dwg ; rm empty; beta write empty y");

    assertEverywhere(Map.of("a.dwg", "a", "D/d.dwg", "d", "empty", "y"));
  }

  @Test
  void dryRunKnowsTheTargetsOfItsRenames() throws IOException {
    undoCommands(null, "rm D; beta write D y; mv D E");
  }

  @Test
  void restoresAFileThatWasInConflictWithADirectory() throws IOException {
    undoCommands("pause; write N/n.dwg n; beta write N file; resume", "reject file");

    cluster.awaitSynced();
    assertThat(beta.readAllTexts().values()).containsExactlyInAnyOrder("a", "d", "n", "file");
  }

  /** The rename of two files at one path has a higher move count. */
  @Test
  void revertsConsecutiveRenamesOfTwoEqualFiles() throws IOException {
    undoCommands(
        "pause; write n.dwg n; beta write n.dwg n; resume", "mv n.dwg o.dwg; mv o.dwg p.dwg");

    assertEverywhere(Map.of("a.dwg", "a", "D/d.dwg", "d", "n.dwg", "n"));
  }

  @ParameterizedTest
  @CsvSource({"E/d.dwl, is open", "E/S/s.dwl, is open", "E/S/Private/p.xlsx, is ignored"})
  void skipsADirectoryWithAnOpenOrIgnoredFile(String localPath, String reason) throws IOException {
    long sinceMillis = runHistory("write D/S/s.dwg s; write .fletteignore E/S/Private/", "mv D E");
    Map<String, String> before = beta.readAllTexts();
    alpha.writeText(localPath, "local");

    UndoStatus status = undoAfterDryRun(sinceMillis);

    assertThat(status.paths()).singleElement().asString().contains("skipped", reason);
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).isEqualTo(before);
  }

  @Test
  void dryRunKnowsThatAResolutionEndsTheRenamedFile() throws IOException {
    undoCommands(null, "pause; write t.dwg t; mv t.dwg u.dwg; beta write u.dwg y; resume");
  }

  @Test
  void dryRunKnowsThatConflictCopiesLeaveANewDirectory() throws IOException {
    undoCommands(
        "pause; write a.dwg x; beta write a.dwg y; resume", "write N/n.dwg n; mv a.dwg N/a.dwg");
  }

  @Test
  void restoresAFileBesideARestoredDirectoryOfItsName() throws IOException {
    UndoStatus status =
        undoCommands(null, "rm D/d.dwg; write D/d.dwg/n n; beta write D/d.dwg/y y; rm D");

    assertThat(status.counts().skipped()).isZero();
    cluster.awaitSynced();
    assertThat(beta.readAllTexts().values()).containsExactlyInAnyOrder("a", "d", "y");
  }

  @Test
  void revertsARenameOverAFileIfTheRootIsIgnored() throws IOException {
    UndoStatus status =
        undoCommands(
            "write D/n.txt n; write .fletteignore /*\n!/D/", "rm D/d.dwg; mv D/n.txt D/d.dwg");

    assertThat(status.counts().skipped()).isZero();
    cluster.awaitSynced();
    assertThat(beta.readAllTexts())
        .containsEntry("D/d.dwg", "d")
        .containsEntry("D/n.txt", "n")
        .hasSize(4);
  }

  @Test
  void revertsARecreatedDirectoryIfEveryCopyIsIgnored() throws IOException {
    UndoStatus status = undoCommands("write .fletteignore /*\n!/D/", "rm D; write D/d.dwg d");

    assertThat(status.counts().skipped()).isZero();
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsEntry("D/d.dwg", "d").hasSize(3);
  }

  @Test
  void skipsAnExchangeWhoseCopiesAreIgnoredEverywhere() throws IOException {
    UndoStatus status =
        undoCommands(
            "write b.pdf b; write .fletteignore *.conflict-*",
            "mv a.dwg t.dwg; mv b.pdf a.dwg; mv t.dwg b.pdf");

    assertThat(status.counts().skipped()).isEqualTo(2);
    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsEntry("a.dwg", "b").containsEntry("b.pdf", "a");
  }

  @Test
  void repeatedUndoNeedsNoCopyOfAFileThatHasReturned() throws IOException {
    long sinceMillis =
        runHistory("write b.pdf b; write .fletteignore *.conflict-*", "rm a.dwg; mv b.pdf a.dwg");
    assertThat(undoAfterDryRun(sinceMillis).counts().skipped()).isOne();
    cluster.awaitSynced();

    assertThat(undoAfterDryRun(sinceMillis).counts().skipped()).isZero();

    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).containsEntry("a.dwg", "a").containsEntry("b.pdf", "b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"write S/%d.dwg x", "write S/new%d.dwg x", "mv S/%d.dwg S/z%<d.dwg"})
  void followsADirectoryThatAColleagueRenamesMeanwhile(String command) throws IOException {
    long sinceMillis = runHistory(repeatCommand("write S/%d.dwg s"), repeatCommand(command));
    HistoryApi.Undo undo = startGammaUndo(alpha, sinceMillis);
    // The rename is acknowledged while alpha stands still in its first change of the disk.
    alpha
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (path.startsWith("S/")
              && (operation == Operation.RENAME || operation == Operation.REPLACE)) {
            alpha.getNode().setOperationHook(OperationHook.NONE);
            alpha.getNode().setPaused(true);
          }
        });
    runFor(2);
    runCommand("beta mv S T");
    runFor(3);
    alpha.getNode().setPaused(false);

    UndoStatus status = alpha.awaitResult(undo::awaitCompletion);

    assertThat(status.counts().skipped()).as("%s", status.paths().getLast()).isZero();
    Map<String, String> expected = new TreeMap<>(Map.of("a.dwg", "a", "D/d.dwg", "d"));
    IntStream.range(0, 800).forEach(index -> expected.put("T/%d.dwg".formatted(index), "s"));
    assertEverywhere(expected);
  }

  /** The undo changes 256 paths per page. */
  private static String repeatCommand(String format) {
    return IntStream.range(0, 800).mapToObj(format::formatted).collect(Collectors.joining(" && "));
  }

  @Test
  void dryRunRestoresAFileBesideADirectoryThatARenameNeeds() throws IOException {
    undoCommands("write X/S/s.dwg s", "mv X/S T; beta rm X; beta write X file; rm X");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm D && mv N D; mv D N; mv N D",
        "rm D; mv N D; mv D N; mv N D",
        "rm D && mv N D; mv D N; mv N D; mv D N",
        "rm D; mkdir D; mv N/d.dwg D/d.dwg; mv N/s.dwg D/s.dwg; rm N; mv D N; mv N D",
        "mv N X; mv X N; mv N X",
        "pause; mv N X; mv X N; mv N X; mv D N; resume"
      })
  void revertsMovesBetweenPathsThatADirectoryIsRenamedBetweenLater(String commands)
      throws IOException {
    undoCommands("write N/d.dwg next; write N/s.dwg s", commands);

    assertEverywhere(Map.of("a.dwg", "a", "D/d.dwg", "d", "N/d.dwg", "next", "N/s.dwg", "s"));
  }

  @Test
  void temporaryCopiesAreNoMassDelete() throws IOException {
    String writes =
        IntStream.range(0, 120)
            .mapToObj(index -> "write S/%d.dwg text%d".formatted(index, index))
            .collect(Collectors.joining(" && "));

    undoCommands(writes, "rm S; " + writes);

    syncAfterDelay();
    assertThat(beta.getProgram().listMassDeletes())
        .noneMatch(notice -> notice.device().equals(alpha.getDeviceName()));
  }

  @Test
  void listsADamagedFileThatAColleagueGaveAnotherExtension() throws IOException {
    UndoStatus status =
        undoCommands(null, "write a.dwg x; pause; beta mv a.dwg a.dxf; write a.dwg y; resume");

    assertThat(status.counts().changedSince()).isOne();
  }

  /** An import and single saves are in two replicas, whose dots do not show their order. */
  @Test
  void followsVersionsAcrossLanes() throws IOException {
    long sinceMillis = runHistory(null, "write a.dwg x");
    for (int index = 0; index < 120; index++) {
      gamma.writeText("Import/" + index + ".dwg", "imported " + index);
    }
    cluster.awaitSynced();
    runCommands(
        "beta write Import/119.dwg y; write Import/119.dwg x; rm Import/118.dwg; write Import/117.dwg x");

    undoAfterDryRun(sinceMillis);

    assertEverywhere(Map.of("a.dwg", "a", "D/d.dwg", "d", "Import/119.dwg", "y"));
  }

  @Test
  void renamedFileStaysIfItsFormerPathIsNotSynced() throws IOException {
    long sinceMillis = runHistory(null, "mv D/d.dwg d.bak");
    restartWithSelection(alpha, List.of(), List.of("D"));
    cluster.awaitSynced();

    assertThat(undoAfterDryRun(sinceMillis).counts().skipped()).isEqualTo(2);

    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("a.dwg", "a", "d.bak", "d"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"mv a.dwg b.dwg", "write b.dwg x"})
  void skipsAnOpenDocument(String commands) throws IOException {
    long sinceMillis = runHistory(null, commands);
    alpha.writeText("b.dwl", "lock");
    cluster.awaitSynced();

    assertThat(undoAfterDryRun(sinceMillis).counts().skipped()).isOne();

    assertThat(alpha.listEntries()).containsKey("b.dwg");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.dwl", "D/d.dwl"})
  void exchangeWithAnOpenDocumentLeavesNoTemporaryName(String lockPath) throws IOException {
    long sinceMillis = runHistory(null, "mv a.dwg t.dwg; mv D/d.dwg a.dwg; mv t.dwg D/d.dwg");
    alpha.writeText(lockPath, "lock");

    assertThat(undoAfterDryRun(sinceMillis).counts().skipped()).isEqualTo(2);

    cluster.awaitSynced();
    assertThat(beta.readAllTexts()).isEqualTo(Map.of("a.dwg", "d", "D/d.dwg", "a"));
  }

  @Test
  void confirmedPreviewLeavesLaterChanges() throws IOException {
    String previewId = undoGamma(alpha, runHistory(null, "write a.dwg x"), true).id();
    runCommands("write D/d.dwg later; write n.dwg new");

    assertThat(confirmPreview(previewId).error()).isNull();

    assertEverywhere(Map.of("a.dwg", "a", "D/d.dwg", "later", "n.dwg", "new"));
  }

  @Test
  void outdatedPreviewChangesNothing() throws IOException {
    String previewId =
        undoGamma(
                alpha,
                runHistory(null, "write a.dwg x; write N/n.dwg x; beta write N/m.dwg y"),
                true)
            .id();
    runCommands("beta rm N/m.dwg");

    assertThat(confirmPreview(previewId).error()).contains("preview the undo again");

    assertEverywhere(Map.of("a.dwg", "x", "D/d.dwg", "d", "N/n.dwg", "x"));
  }

  private UndoStatus confirmPreview(String previewId) throws IOException {
    return alpha.awaitResult(
        () -> getHistory(alpha).confirmDeviceUndo(previewId).awaitCompletion());
  }

  private UndoStatus undoCommands(@Nullable String earlierCommands, String commands)
      throws IOException {
    return undoAfterDryRun(runHistory(earlierCommands, commands));
  }

  /** Returns the time between the two series of commands. */
  private long runHistory(@Nullable String earlierCommands, String commands) throws IOException {
    writeFiles(alpha, Map.of("a.dwg", "a", "D/d.dwg", "d"));
    if (earlierCommands != null) {
      runCommandsWithoutSync(earlierCommands);
    }
    runFor(1);
    long sinceMillis = alpha.getEnvironment().clock().getWallMillis();
    runFor(1);
    runCommands(commands);
    return sinceMillis;
  }

  private UndoStatus undoAfterDryRun(long sinceMillis) throws IOException {
    UndoStatus preview = undoGamma(alpha, sinceMillis, true);
    UndoStatus status = undoGamma(alpha, sinceMillis, false);
    assertThat(preview.counts()).as("%s against %s", preview, status).isEqualTo(status.counts());
    return status;
  }
}
