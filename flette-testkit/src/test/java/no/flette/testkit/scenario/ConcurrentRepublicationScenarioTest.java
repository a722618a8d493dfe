package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.PutCommit;
import no.flette.grid.proto.Request;
import no.flette.testkit.ExpectedFailure;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;

/** Open bugs: a version is published again although an edit has replaced it. Nothing is lost. */
class ConcurrentRepublicationScenarioTest extends BaseScenarioTest {
  private static final String PATH = "plan.dwg";
  private static final String FALSE_CONFLICT = "versions beside the edit";

  @Test
  @ExpectedFailure(messagePart = FALSE_CONFLICT)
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

  @Test
  @ExpectedFailure(messagePart = FALSE_CONFLICT)
  void offlineCopyDeleteYieldsToTheSameChoiceAndALaterEdit() throws IOException {
    createConflict(PATH);
    runFor(5);
    setPaused(alpha, true);
    alpha.getDisk().deleteFile(findPath(alpha, "from beta"));
    resolveConflict(gamma, PATH, findPath(gamma, "from alpha"));
    runFor(5);
    gamma.writeText(PATH, "edit");
    runFor(5);
    setPaused(alpha, false);
    syncAfterDelay();

    assertThat(gamma.readAllTexts().values()).as(FALSE_CONFLICT).containsExactly("edit");
  }

  @Test
  @ExpectedFailure(messagePart = FALSE_CONFLICT)
  void editReplacesARepublicationThatWasSealedButNotSent() throws IOException {
    writeAndSync(alpha, PATH, "original");
    runFor(3);
    setPaused(alpha, true);
    setPaused(gamma, true);
    alpha.getDisk().renamePath(PATH, "site.dwg");
    beta.getDisk().deleteFile(PATH);
    runFor(5);
    var _ = alpha.getProgram().setPaused(false);
    crashAtCommit(alpha, 2);

    editAndRestart();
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
