package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.core.Permissions;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.Request;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A version that is published again must not return beside, or after, its successor. */
class ConcurrentRepublicationScenarioTest extends BaseScenarioTest {
  private static final String PATH = "plan.dwg";
  private static final String FALSE_CONFLICT = "versions beside the edit";

  @Test
  void editReplacesASubstituteThatWasSealedButNotSent() throws IOException {
    createConflict(PATH);
    runFor(5);
    SimulatedDevice keeper = gamma.readText(PATH).equals("from alpha") ? alpha : beta;
    keeper
        .getDisk()
        .deleteFile(findPath(keeper, keeper.equals(alpha) ? "from beta" : "from alpha"));
    crashAtCommit(keeper, 1);

    editAndRestart();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineCopyDeleteYieldsToTheSameChoiceAndALaterEdit(boolean isStopped) throws IOException {
    deleteCopyOffline(isStopped);
    resolveConflict(gamma, PATH, findPath(gamma, "from alpha"));
    editAndReconnect();

    assertThat(gamma.readAllTexts().values()).as(FALSE_CONFLICT).containsExactly("edit");
  }

  @Test
  void editReplacesTheVersionOfARenameThatWasSealedButNotSent() throws IOException {
    writeAndSync(alpha, PATH, "original");
    runFor(3);
    setPaused(alpha, true);
    setPaused(gamma, true);
    alpha.getDisk().renamePath(PATH, "site.dwg");
    beta.getDisk().deleteFile(PATH);
    runFor(5);
    var _ = alpha.getProgram().setPaused(false);
    crashAtCommit(alpha, 1);

    editAndRestart();
  }

  @Test
  void offlineCopyDeleteYieldsToTheOppositeChoiceAndALaterEdit() throws IOException {
    deleteCopyOffline(false);
    resolveConflict(gamma, PATH, findPath(gamma, "from beta"));
    editAndReconnect();

    assertEverywhere(Map.of(PATH, "edit"));
  }

  @Test
  void choiceThatWasSealedButNotSentYieldsToTheOppositeChoiceAndAnEdit() throws IOException {
    createConflict(PATH);
    runFor(5);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    crashAtCommit(alpha, 1);
    beta.getDisk().deleteFile(findPath(beta, "from alpha"));
    setPaused(beta, true);
    runFor(5);
    beta.writeText(PATH, "edit");
    setPaused(beta, false);
    beta.awaitAcknowledged();
    cluster.startAll();
    syncAfterDelay();

    assertEverywhere(Map.of(PATH, "edit"));
  }

  @Test
  void substituteThatWasSealedButNotSentYieldsToTheSameChoiceAndAnEdit() throws IOException {
    createConflict(PATH);
    runFor(5);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    crashAtCommit(alpha, 1);
    resolveConflict(gamma, PATH, findPath(gamma, "from alpha"));
    runFor(5);

    editAndRestart();
  }

  @Test
  void choiceOfARestoredOriginalSurvivesTheEditThatItRejects() throws IOException {
    createConflict(PATH);
    runFor(5);
    String keptText = gamma.readText(PATH);
    setPaused(alpha, true);
    resolveConflict(alpha, PATH, findPath(alpha, keptText));
    gamma.writeText(PATH, "first edit");
    gamma.awaitAcknowledged();
    setPaused(alpha, false);
    syncAfterDelay();
    alpha.getDisk().deleteFile(findPath(alpha, "first edit"));
    gamma.writeText(PATH, "edit");
    syncAfterDelay();

    assertConflictEverywhere(PATH, keptText, "edit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedEditReplacesThePermissionChangeOfAnAbsentDevice(boolean isWiped) throws IOException {
    writeAndSync(alpha, PATH, "original");
    runFor(5);
    gamma.writeText(PATH, "first edit");
    crashAtCommit(gamma, 1);
    alpha.getDisk().setPermissions(PATH, Permissions.of(Permissions.EXECUTABLE));
    alpha.awaitAcknowledged();
    alpha.getNode().crashNode();
    if (isWiped) {
      alpha.getNode().wipeDisks();
    }
    gamma.startProcess();
    runFor(30);
    assertThat(beta.readAllTexts().values()).as(FALSE_CONFLICT).containsExactly("first edit");

    editAndRestart();
  }

  @Test
  void editReplacesAPermissionChangeWhoseAuthorReturnsAfterTheRetention() throws IOException {
    startCluster(
        new SimulatedCluster(1, SERVER_COUNT, 3, Duration.ofSeconds(8)), FileSystemProfile.LINUX);
    writeAndSync(alpha, PATH, "original");
    runFor(5);
    alpha.getDisk().setPermissions(PATH, Permissions.of(Permissions.EXECUTABLE));
    crashAtCommit(alpha, 1);
    gamma.writeText(PATH, "first edit");
    runFor(90);

    editAndRestart();
  }

  @Test
  void editReplacesAPermissionChangeThatWasSealedButNotSent() throws IOException {
    writeAndSync(alpha, PATH, "original");
    runFor(5);
    alpha.getDisk().setPermissions(PATH, Permissions.of(Permissions.OWNER_ONLY));
    crashAtCommit(alpha, 1);

    editAndRestart();
    assertThat(alpha.listEntries().get(PATH).permissions().isOwnerOnly()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editReplacesASubstituteWhoseCommitALostLinkDelayed(boolean isChmod) throws IOException {
    if (isChmod) {
      writeAndSync(alpha, PATH, "original");
    } else {
      createConflict(PATH);
    }
    runFor(5);
    SimulatedDevice keeper = gamma.readText(PATH).equals("from beta") ? beta : alpha;
    if (isChmod) {
      keeper.getDisk().setPermissions(PATH, Permissions.of(Permissions.OWNER_ONLY));
    } else {
      keeper
          .getDisk()
          .deleteFile(findPath(keeper, keeper.equals(alpha) ? "from beta" : "from alpha"));
    }
    isolateAtCommit(keeper);
    gamma.writeText(PATH, "edit");
    gamma.awaitAcknowledged();

    keeper.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(Map.of(PATH, "edit"));
  }

  @Test
  void choiceYieldsToTheOppositeChoiceAndAnEditBesideAThirdVersion() throws IOException {
    writeAndSync(alpha, PATH, "original");
    for (SimulatedDevice device : cluster.getDevices()) {
      setPaused(device, true);
      device.writeText(PATH, "from " + device.getDeviceName());
    }
    for (SimulatedDevice device : cluster.getDevices()) {
      setPaused(device, false);
    }
    syncAfterDelay();
    String keptText = alpha.readText(PATH);
    String thirdText = gamma.readText(PATH);
    alpha.getDisk().deleteFile(findPath(alpha, beta.readText(PATH)));
    isolateAtCommit(alpha);
    setPaused(beta, true);
    beta.getDisk().deleteFile(findPath(beta, keptText));
    runFor(5);
    beta.writeText(PATH, "edit");
    setPaused(beta, false);
    beta.awaitAcknowledged();

    alpha.setIsolated(false);
    syncAfterDelay();

    assertConflictEverywhere(PATH, "edit", thirdText);
  }

  @Test
  void revertedSaveWithAChmodConflictsWithAnEditOfTheEqualOriginal() throws IOException {
    writeAndSync(alpha, PATH, "original");
    runFor(5);
    gamma.writeText(PATH, "edit");
    crashAtCommit(gamma, 1);
    for (String text : new String[] {"intermediate", "original"}) {
      alpha.writeText(PATH, text);
      alpha.awaitAcknowledged();
      runFor(5);
    }
    alpha.getDisk().setPermissions(PATH, Permissions.of(Permissions.EXECUTABLE));
    alpha.awaitAcknowledged();
    cluster.startAll();
    syncAfterDelay();

    assertConflictEverywhere(PATH, "original", "edit");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineCopyDeleteYieldsToAMainFileDeleteAndALaterEdit(boolean isStopped) throws IOException {
    deleteCopyOffline(isStopped);
    beta.getDisk().deleteFile(PATH);
    editAndReconnect();

    assertThat(gamma.readAllTexts().values()).as(FALSE_CONFLICT).containsExactly("edit");
  }

  @Test
  void offlineCopyDeleteYieldsToAMainFileDeleteTheOppositeChoiceAndAnEdit() throws IOException {
    deleteCopyOffline(false);
    setPaused(gamma, true);
    resolveConflict(gamma, PATH, findPath(gamma, "from beta"));
    beta.getDisk().deleteFile(PATH);
    runFor(5);
    setPaused(gamma, false);
    editAndReconnect();

    assertEverywhere(Map.of(PATH, "edit"));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void offlineCopyDeleteYieldsToEditsOfBothVersions(boolean isStopped, boolean isMainEditedFirst)
      throws IOException {
    List<SimulatedDevice> authors = deleteCopyOnThirdDevice(isStopped);
    for (SimulatedDevice author : isMainEditedFirst ? authors : authors.reversed()) {
      author.writeText(PATH, "edit by " + author.getDeviceName());
      runFor(5);
    }
    cluster.startAll();
    setPaused(gamma, false);
    syncAfterDelay();

    assertConflictEverywhere(PATH, alpha.readText(PATH), beta.readText(PATH));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineCopyDeleteYieldsToAnEditAndTheOppositeChoiceWithAnEdit(boolean isStopped)
      throws IOException {
    List<SimulatedDevice> authors = deleteCopyOnThirdDevice(isStopped);
    String keptText = gamma.readText(PATH);
    SimulatedDevice opponent = authors.getLast();
    opponent.writeText(PATH, "first edit");
    runFor(5);
    setPaused(opponent, true);
    opponent.getDisk().deleteFile(findPath(opponent, keptText));
    runFor(5);
    opponent.writeText(PATH, "edit");
    setPaused(opponent, false);
    runFor(5);
    cluster.startAll();
    setPaused(gamma, false);
    syncAfterDelay();

    assertEverywhere(Map.of(PATH, "edit"));
  }

  @Test
  void offlineCopyDeleteYieldsToAThirdUsersEditAfterAnEditOfTheCopy() throws IOException {
    createConflict(PATH);
    runFor(5);
    SimulatedDevice keeper = gamma.readText(PATH).equals("from alpha") ? alpha : beta;
    SimulatedDevice opponent = keeper.equals(alpha) ? beta : alpha;
    setPaused(keeper, true);
    setPaused(gamma, true);
    keeper.getDisk().deleteFile(findPath(keeper, opponent.readText(PATH)));
    opponent.writeText(PATH, "first edit");
    gamma.writeText(PATH, "edit");
    for (SimulatedDevice device : List.of(gamma, keeper)) {
      runFor(5);
      setPaused(device, false);
    }
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values())
        .as(FALSE_CONFLICT)
        .containsExactlyInAnyOrder("first edit", "edit");
  }

  /** Returns the authors of the version that {@code gamma} keeps and of the one that it deletes. */
  private List<SimulatedDevice> deleteCopyOnThirdDevice(boolean isStopped) throws IOException {
    createConflict(PATH);
    runFor(5);
    List<SimulatedDevice> authors =
        gamma.readText(PATH).equals("from alpha") ? List.of(alpha, beta) : List.of(beta, alpha);
    if (isStopped) {
      gamma.getNode().crashNode();
    } else {
      setPaused(gamma, true);
    }
    gamma.getDisk().deleteFile(findPath(gamma, authors.getLast().readText(PATH)));
    runFor(5);
    return authors;
  }

  private void isolateAtCommit(SimulatedDevice device) {
    AtomicBoolean hasLostLink = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (sender.equals(device.getNode())
              && ((Frame) message).getRequest().hasPutCommit()
              && !hasLostLink.getAndSet(true)) {
            device.setIsolated(true);
          }
        });
    waitUntil(hasLostLink::get);
  }

  @Test
  void offlineEditReplacesTwoPermissionChanges() throws IOException {
    writeAndSync(alpha, PATH, "original");
    setPaused(gamma, true);
    for (int bits : new int[] {Permissions.EXECUTABLE, Permissions.OWNER_ONLY}) {
      runFor(5);
      alpha.getDisk().setPermissions(PATH, Permissions.of(bits));
      alpha.awaitAcknowledged();
    }

    editAndRestart();
  }

  @Test
  void returningRenamerDoesNotReviveAFileThatWasRepublishedAndDeleted() throws IOException {
    writeAndSync(alpha, PATH, "original");
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath(PATH, "site.dwg");
    beta.getDisk().deleteFile(PATH);
    runFor(5);
    // The renamer publishes its move, and loses its link before the republication.
    Set<ByteString> headers = new HashSet<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          Request request = ((Frame) message).getRequest();
          if (sender.equals(alpha.getNode())
              && request.hasPrepare()
              && headers.add(request.getPrepare().getHeader())
              && headers.size() == 2) {
            alpha.setIsolated(true);
          }
        });
    setPaused(alpha, false);
    runFor(60);
    gamma.getDisk().deleteFile("site.dwg");
    gamma.awaitAcknowledged();

    alpha.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(Map.of());
  }

  @Test
  void deletesOfBothMainFilesAreOppositeChoices() throws IOException {
    createConflict(PATH);
    runFor(5);
    setPaused(beta, true);
    alpha.getDisk().deleteFile(PATH);
    beta.getDisk().deleteFile(PATH);
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();

    assertConflictEverywhere(PATH, "from alpha", "from beta");
  }

  private void deleteCopyOffline(boolean isStopped) throws IOException {
    createConflict(PATH);
    runFor(5);
    if (isStopped) {
      alpha.getNode().crashNode();
    } else {
      setPaused(alpha, true);
    }
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
  }

  private void editAndReconnect() throws IOException {
    runFor(5);
    gamma.writeText(PATH, "edit");
    runFor(5);
    cluster.startAll();
    setPaused(alpha, false);
    syncAfterDelay();
  }

  private void editAndRestart() throws IOException {
    gamma.writeText(PATH, "edit");
    setPaused(gamma, false);
    gamma.awaitAcknowledged();
    cluster.startAll();
    syncAfterDelay();

    assertThat(gamma.readAllTexts()).containsValue("edit");
    assertThat(gamma.readAllTexts().values()).as(FALSE_CONFLICT).containsExactly("edit");
  }

  /** Crashes {@code device} just before it sends its commit number {@code commitCount} from now. */
  private void crashAtCommit(SimulatedDevice device, int commitCount) {
    Set<PutCommit> commits = new HashSet<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          Request request = ((Frame) message).getRequest();
          if (sender.equals(device.getNode())
              && request.hasPutCommit()
              && commits.add(request.getPutCommit())
              && commits.size() == commitCount) {
            sender.crashNode();
          }
        });
    waitUntil(() -> !device.isRunning());
  }
}
