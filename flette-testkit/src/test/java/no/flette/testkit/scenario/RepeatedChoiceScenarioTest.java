package no.flette.testkit.scenario;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.grid.proto.Frame;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;

/** Two users who keep the same version of a conflict, and reject different ones. */
class RepeatedChoiceScenarioTest extends BaseScenarioTest {
  private static final String PATH = "plan.dwg";

  @Test
  void keptVersionSurvivesAStaleEditThatHasMergedOnlyTheFirstChoice() throws IOException {
    startCluster(new SimulatedCluster(1, SERVER_COUNT, 5), FileSystemProfile.LINUX);
    SimulatedDevice firstResolver = cluster.getDevice(3);
    SimulatedDevice staleEditor = cluster.getDevice(4);
    writeAndSync(alpha, PATH, "original");
    setPaused(staleEditor, true);
    staleEditor.writeText(PATH, "stale edit");
    List<SimulatedDevice> authors = new ArrayList<>(List.of(alpha, beta, gamma));
    for (SimulatedDevice author : authors) {
      author.writeText(PATH, author.getDeviceName());
    }
    runFor(10);
    String keptText = firstResolver.readText(PATH);
    SimulatedDevice secondResolver =
        authors.stream()
            .filter(author -> author.getDeviceName().equals(keptText))
            .findAny()
            .orElseThrow();
    authors.remove(secondResolver);
    setPaused(secondResolver, true);
    deleteCopy(firstResolver, authors.getFirst());
    deleteCopy(secondResolver, authors.getLast());
    runFor(10);

    sealWithoutCommit(staleEditor);
    setPaused(secondResolver, false);
    secondResolver.awaitAcknowledged();
    staleEditor.setIsolated(false);
    syncAfterDelay();

    assertConflictEverywhere(PATH, keptText, "stale edit");
  }

  private static void deleteCopy(SimulatedDevice device, SimulatedDevice author)
      throws IOException {
    device.getDisk().deleteFile(findPath(device, author.getDeviceName()));
  }

  /** Resumes {@code device}, and isolates it at its first request to prepare a segment. */
  private void sealWithoutCommit(SimulatedDevice device) throws IOException {
    AtomicBoolean isSealed = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (sender.equals(device.getNode())
              && ((Frame) message).getRequest().hasPrepare()
              && !isSealed.getAndSet(true)) {
            device.setIsolated(true);
          }
        });
    setPaused(device, false);
    waitUntil(isSealed::get);
  }
}
