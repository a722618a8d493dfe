package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.core.Permissions;
import no.flette.grid.proto.Frame;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes, edits and renames of conflict copies, against concurrent changes of their owner. */
class CopyChangeScenarioTest extends BaseHistoryScenarioTest {
  private static final String PATH = "plan.dwg";

  @BeforeEach
  void createSettledConflict() throws IOException {
    createConflict(PATH);
    runFor(5);
  }

  @ParameterizedTest
  @CsvSource({"-500, false", "0, false", "500, false", "1100, false", "500, true"})
  void copyDeleteBesideARenameStillConflictsWithTheOppositeChoice(
      int delayMillis, boolean isStopped) throws IOException {
    setPaused(alpha, true);
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    if (isStopped) {
      setPaused(alpha, false);
      alpha.getNode().crashNode();
    }
    if (delayMillis < 0) {
      alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
      cluster.getWorld().runFor(Duration.ofMillis(-delayMillis));
    }
    alpha.getDisk().renamePath(PATH, "final.dwg");
    if (delayMillis >= 0) {
      cluster.getWorld().runFor(Duration.ofMillis(delayMillis));
      alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    }
    runFor(5);
    cluster.startAll();
    setPaused(alpha, false);
    syncAfterDelay();

    assertConflictEverywhere("final.dwg", "from alpha", "from beta");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void mainNameKeepsAVersionIfBothAuthorsChangeTheirCopies(boolean isRename, boolean isOffline)
      throws IOException {
    setPaused(beta, isOffline);
    for (SimulatedDevice device : List.of(alpha, beta)) {
      String copyPath = findPath(device, device.equals(alpha) ? "from beta" : "from alpha");
      if (isRename) {
        device.getDisk().renamePath(copyPath, device.getDeviceName() + ".dwg");
      } else {
        device.writeText(copyPath, "edit by " + device.getDeviceName());
      }
    }
    runFor(5);
    setPaused(beta, false);

    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> !gamma.listEntries().containsKey(PATH), Duration.ofSeconds(20)))
        .isFalse();
    cluster.awaitSynced();
    assertThat(alpha.listEntries()).containsKey(PATH);
    assertThat(beta.listEntries()).containsKey(PATH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keptVersionSurvivesTheDeleteOfTheWholeFile(boolean isCopyDeleteFirst) throws IOException {
    String keptText = gamma.readText(PATH);
    runConcurrently(
        isCopyDeleteFirst,
        () -> {
          for (String path : gamma.readAllTexts().keySet()) {
            gamma.getDisk().deleteFile(path);
          }
        });

    assertEverywhere(Map.of(PATH, keptText));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyDeleteDoesNotConflictWithAnEditOfTheKeptVersion(boolean isCopyDeleteFirst)
      throws IOException {
    runConcurrently(isCopyDeleteFirst, () -> gamma.writeText(PATH, "from gamma"));

    assertEverywhere(Map.of(PATH, "from gamma"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesOfTheCopyAndOfTheMainFileAreOppositeChoices(boolean isCopyDeleteFirst)
      throws IOException {
    runConcurrently(isCopyDeleteFirst, () -> gamma.getDisk().deleteFile(PATH));

    assertConflictEverywhere(PATH, "from alpha", "from beta");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowUploadOfAnEditedCopyStillConflictsWithTheOppositeChoice(boolean isStopped)
      throws IOException {
    if (isStopped) {
      alpha.getNode().crashNode();
    } else {
      setPaused(alpha, true);
    }
    alpha.getDisk().writeFile(findPath(alpha, "from beta"), createRandomBytes(3 << 20, 1));
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    runFor(5);

    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 1 << 20);
    cluster.startAll();
    setPaused(alpha, false);
    syncAfterDelay();

    assertThat(gamma.listConflicts()).hasSize(1);
    assertThat(alpha.readText(PATH)).isEqualTo("from alpha");
  }

  @Test
  void editWithTheOppositeChoiceSupersedesTheChoiceOfAnEditedCopy() throws IOException {
    setPaused(alpha, true);
    String copyPath = findPath(alpha, "from beta");
    alpha.getDisk().writeFile(copyPath, createRandomBytes(3 << 20, 1));
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    beta.writeText(PATH, "edit");
    runFor(5);

    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), 1 << 20);
    setPaused(alpha, false);
    syncAfterDelay();

    assertThat(gamma.listConflicts()).isEmpty();
    assertThat(alpha.readText(PATH)).isEqualTo("edit");
    assertThat(gamma.getDisk().readFile(copyPath)).isEqualTo(createRandomBytes(3 << 20, 1));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 500", "500, 0", "300, 600", "0, -500", "200, -900"})
  void editWithTheOppositeChoiceSupersedesACopyDelete(int editMillis, int choiceMillis)
      throws IOException {
    for (int millis = -900; millis <= 600; millis += 100) {
      if (millis == 0) {
        alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
      }
      if (millis == choiceMillis) {
        beta.getDisk().deleteFile(findPath(beta, "from alpha"));
      }
      if (millis == editMillis) {
        beta.writeText(PATH, "edit");
      }
      cluster.getWorld().runFor(Duration.ofMillis(100));
    }
    syncAfterDelay();

    assertEverywhere(Map.of(PATH, "edit"));
  }

  @Test
  void editWithAnOfflineResolutionSupersedesACopyDelete() throws IOException {
    setPaused(alpha, true);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    beta.writeText(PATH, "edit");
    beta.awaitAcknowledged();
    setPaused(beta, true);
    resolveConflict(beta, PATH, PATH);
    setPaused(alpha, false);
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(Map.of(PATH, "edit"));
  }

  @Test
  void offlineResolutionReplacesAChmodOfTheRejectedVersion() throws IOException {
    setPaused(beta, true);
    resolveConflict(beta, PATH, PATH);
    alpha.getDisk().setPermissions(PATH, Permissions.of(Permissions.EXECUTABLE));
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(Map.of(PATH, "from beta"));
  }

  @Test
  void editWithTheOppositeChoiceKeepsTheChmodOfAChoice() throws IOException {
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    alpha.getDisk().setPermissions(PATH, Permissions.of(Permissions.OWNER_ONLY));
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    beta.writeText(PATH, "edit");
    syncAfterDelay();

    assertEverywhere(Map.of(PATH, "edit"));
    assertThat(gamma.listEntries().get(PATH).permissions().isOwnerOnly()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "paused, true",
    "paused, false",
    "stopped, true",
    "stopped, false",
    "online, true",
    "edited, true"
  })
  void choiceAmongCreatedFilesSurvivesTheOppositeChoiceAndARename(
      String variant, boolean isDirectory) throws IOException {
    writeAndSync(alpha, "Draft/other", "other");
    setPaused(beta, true);
    beta.writeText("Draft/minutes.txt", "laptop");
    alpha.writeText("Draft/minutes.txt", "desktop");
    runFor(3);
    setPaused(beta, false);
    syncAfterDelay();
    setPaused(beta, variant.equals("paused") || variant.equals("edited"));
    if (variant.equals("stopped")) {
      beta.getNode().crashNode();
    }
    beta.setIsolated(variant.equals("online"));
    alpha.getDisk().deleteFile(findPath(alpha, "laptop"));
    runFor(3);
    alpha
        .getDisk()
        .renamePath(
            isDirectory ? "Draft" : "Draft/minutes.txt", isDirectory ? "Final" : "Draft/final.txt");
    runFor(3);
    if (variant.equals("edited")) {
      beta.writeText(findPath(beta, "desktop"), "edited copy");
    } else {
      beta.getDisk().deleteFile(findPath(beta, "desktop"));
    }
    runFor(variant.equals("online") ? 0 : 3);
    beta.setIsolated(false);
    cluster.startAll();
    setPaused(beta, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).containsValues("laptop", "desktop");
  }

  @Test
  void renamedCopyWhoseMainFileIsDeletedSurvivesAnOfflineDelete() throws IOException {
    setPaused(gamma, true);
    for (String path : gamma.readAllTexts().keySet()) {
      gamma.getDisk().deleteFile(path);
    }
    alpha.getDisk().renamePath(PATH, "final.dwg");
    runFor(10);
    alpha.getDisk().deleteFile("final.dwg");
    runFor(10);
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(Map.of("final.dwg", "from beta"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineChoiceSurvivesTheOppositeChoiceAndANewExtension(boolean isStopped)
      throws IOException {
    if (isStopped) {
      beta.getNode().crashNode();
    } else {
      setPaused(beta, true);
    }
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    runFor(5);
    alpha.getDisk().renamePath(PATH, "plan.bak");
    runFor(5);
    cluster.startAll();
    setPaused(beta, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values())
        .as("the contents after both choices")
        .containsExactlyInAnyOrder("from alpha", "from beta");
  }

  @Test
  void choiceWhileStoppedSurvivesTheOppositeChoiceANewExtensionAndAnEdit() throws IOException {
    beta.getNode().crashNode();
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    runFor(5);
    alpha.getDisk().renamePath(PATH, "plan.dxf");
    runFor(5);
    alpha.writeText("plan.dxf", "edit");
    runFor(5);
    cluster.startAll();
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values())
        .as("the contents after both choices")
        .containsExactlyInAnyOrder("edit", "from beta");
  }

  @Test
  void renamedCopyKeepsTheMainFileAgainstADelete() throws IOException {
    setPaused(beta, true);
    beta.getDisk().renamePath(findPath(beta, "from alpha"), "variant.dwg");
    for (String path : gamma.readAllTexts().keySet()) {
      gamma.getDisk().deleteFile(path);
    }
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(Map.of(PATH, "from beta", "variant.dwg", "from alpha"));
  }

  @Test
  void copyKeptAfterAnOfflineRenameSurvivesTheDeleteOfTheConflict() throws IOException {
    setPaused(alpha, true);
    for (String path : gamma.readAllTexts().keySet()) {
      gamma.getDisk().deleteFile(path);
    }
    alpha.getDisk().renamePath(PATH, "final.dwg");
    runFor(10);
    alpha.getDisk().deleteFile("final.dwg");
    runFor(10);
    setPaused(alpha, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values()).as("the kept version").containsExactly("from beta");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void conflictThatIsRenamedAndDeletedOfflineStaysDeleted(
      boolean isCopyDeleteFirst, boolean isDeletedByColleague) throws IOException {
    setPaused(alpha, true);
    for (String path : isDeletedByColleague ? gamma.readAllTexts().keySet() : Set.<String>of()) {
      gamma.getDisk().deleteFile(path);
    }
    alpha.getDisk().renamePath(PATH, "final.dwg");
    List<String> texts = List.of("from alpha", "from beta");
    for (String text : isCopyDeleteFirst ? texts.reversed() : texts) {
      runFor(10);
      alpha.getDisk().deleteFile(findPath(alpha, text));
    }
    runFor(10);
    setPaused(alpha, false);
    syncAfterDelay();

    assertEverywhere(Map.of());
  }

  @Test
  void copyKeptAfterARenameSurvivesADeleteThatWasSealedEarlier() throws IOException {
    keepCopyBeforeDelayedDelete(Duration.ofSeconds(10));
  }

  @Test
  void copyKeptAfterARenameSurvivesADeleteThatArrivesWhileItsOwnSettles() throws IOException {
    keepCopyBeforeDelayedDelete(Duration.ofMillis(100));
  }

  /** The delete of the whole conflict is sent {@code delay} after that of the renamed main file. */
  private void keepCopyBeforeDelayedDelete(Duration delay) throws IOException {
    AtomicBoolean hasLostLink = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (sender.equals(gamma.getNode())
              && ((Frame) message).getRequest().hasPutCommit()
              && !hasLostLink.getAndSet(true)) {
            gamma.setIsolated(true);
          }
        });
    for (String path : gamma.readAllTexts().keySet()) {
      gamma.getDisk().deleteFile(path);
    }
    waitUntil(hasLostLink::get);
    alpha.getDisk().renamePath(PATH, "final.dwg");
    runFor(10);
    alpha.getDisk().deleteFile("final.dwg");
    cluster.getWorld().runFor(delay);
    assertThat(alpha.readAllTexts().values()).containsExactly("from beta");
    gamma.setIsolated(false);
    if (delay.toSeconds() == 0) {
      gamma.restartProcess(); // Ends the backoff of its connections.
    } else {
      assertThat(alpha.readAllTexts()).containsKey("final.dwg");
    }
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values()).as("the kept version").containsExactly("from beta");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void deletedCopyStaysDeletedAfterPermissionChanges(int changeCount, boolean isChmodOffline)
      throws IOException {
    SimulatedDevice offlineDevice = isChmodOffline ? beta : alpha;
    setPaused(offlineDevice, true);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    for (int bits :
        List.of(Permissions.EXECUTABLE, Permissions.OWNER_ONLY).subList(0, changeCount)) {
      beta.getDisk().setPermissions(PATH, Permissions.of(bits));
      runFor(5);
    }
    setPaused(offlineDevice, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values())
        .as("the contents after the copy's delete")
        .containsExactly("from alpha");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void deletedCopyStaysDeletedAfterRenames(int renameCount, boolean isRenamerOffline)
      throws IOException {
    SimulatedDevice offlineDevice = isRenamerOffline ? beta : alpha;
    setPaused(offlineDevice, true);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    List<String> paths = List.of(PATH, "draft.dwg", "final.dwg");
    for (int index = 0; index < renameCount; index++) {
      beta.getDisk().renamePath(paths.get(index), paths.get(index + 1));
      runFor(5);
    }
    setPaused(offlineDevice, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values())
        .as("the contents after the copy's delete")
        .containsExactly("from alpha");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void deletedCopyStaysDeletedAfterConcurrentRenames(
      boolean isDeleteFirst, boolean isDeleterOffline) throws IOException {
    SimulatedDevice offlineDevice = isDeleterOffline ? alpha : beta;
    setPaused(offlineDevice, true);
    beta.getDisk().renamePath(PATH, "draft.dwg");
    if (isDeleteFirst) {
      alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
      runFor(5);
    }
    alpha.getDisk().renamePath(PATH, "final.dwg");
    runFor(5);
    if (!isDeleteFirst) {
      alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
      runFor(5);
    }
    setPaused(offlineDevice, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values())
        .as("the contents after the copy's delete")
        .containsExactly("from alpha");
  }

  @Test
  void oppositeChoicesWithAChmodConflictAgain() throws IOException {
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    alpha.getDisk().setPermissions(PATH, Permissions.of(Permissions.OWNER_ONLY));
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    beta.getDisk().setPermissions(PATH, Permissions.of(Permissions.OWNER_ONLY));
    syncAfterDelay();

    assertConflictEverywhere(PATH, "from alpha", "from beta");
  }

  @Test
  void renamedCopyKeepsANameIfItsFirstSegmentFails() throws IOException {
    AtomicBoolean hasLostLink = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (sender.equals(alpha.getNode())
              && ((Frame) message).getRequest().hasPrepare()
              && !hasLostLink.getAndSet(true)) {
            alpha.setIsolated(true);
          }
        });
    alpha.getDisk().renamePath(findPath(alpha, "from beta"), "site.dwg");
    waitUntil(hasLostLink::get);
    runFor(30);

    alpha.setIsolated(false);
    alpha.restartProcess();

    assertThat(
            cluster
                .getWorld()
                .runUntil(() -> !containsText(gamma, "from beta"), Duration.ofSeconds(20)))
        .isFalse();
    assertEverywhere(Map.of(PATH, "from alpha", "site.dwg", "from beta"));
  }

  @Test
  void touchedCopyWithAnIgnoredNameIsRemoved() throws IOException {
    writeAndSync(alpha, ".fletteignore", "*.conflict-*\n");
    String copyPath = findPath(beta, "from alpha");
    beta.writeText(copyPath, "from alpha");
    runFor(2);

    resolveConflict(alpha, PATH, PATH);

    assertEverywhere(Map.of(".fletteignore", "*.conflict-*\n", PATH, "from alpha"));
  }

  @Test
  void copyDeleteKeepsTheTimeOfTheMainFilesSave() throws IOException {
    long savedMillis = findVersionTime(alpha);

    setPaused(beta, true);
    beta.writeText(PATH, "beta again");
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    runFor(5);
    setPaused(beta, false);
    cluster.awaitSynced();

    assertThat(findVersionTime(alpha)).isEqualTo(savedMillis);
  }

  /** Runs {@code action} on {@code gamma} while the author of its main file deletes the copy. */
  private void runConcurrently(boolean isCopyDeleteFirst, SimulatedDisk.Action action)
      throws IOException {
    SimulatedDevice keeper = gamma.readText(PATH).equals("from alpha") ? alpha : beta;
    setPaused(keeper, true);
    setPaused(gamma, true);
    keeper
        .getDisk()
        .deleteFile(findPath(keeper, keeper.equals(alpha) ? "from beta" : "from alpha"));
    action.run();
    runFor(5);
    keeper.restartProcess();
    for (SimulatedDevice device :
        isCopyDeleteFirst ? List.of(keeper, gamma) : List.of(gamma, keeper)) {
      setPaused(device, false);
      runFor(10);
    }
    syncAfterDelay();
  }

  private long findVersionTime(SimulatedDevice author) {
    return gamma.listConflicts().getFirst().versions().stream()
        .filter(version -> version.device().equals(author.getDeviceName()))
        .findFirst()
        .orElseThrow()
        .timeMillis();
  }
}
