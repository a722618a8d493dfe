package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.grid.proto.Frame;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device loses its index and its journal before it has published a directory's rename. */
class LostJournalRenameScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildCompletesAPartlyPublishedRename(boolean reusesName) throws IOException {
    writeFiles(alpha, Map.of("D/a", "old", "D/sub/b", "b"));
    runFor(5);
    alpha.getDisk().renamePath("D", "E");
    crashAlphaAfterFirstCommit();
    alpha.wipeIndexAndJournal();
    beta.writeText("D/a", "new");
    runFor(20);
    assertThat(beta.listEntries()).doesNotContainKey("E");

    Map<String, String> expected = new TreeMap<>(Map.of("E/a", "new", "E/sub/b", "b", "E/c", "c"));
    alpha.writeText("E/c", "c");
    if (reusesName) {
      alpha.writeText("D/sub/b", "next");
      expected.put("D/sub/b", "next");
    }
    alpha.startProcess();
    syncAfterDelay();

    assertEverywhere(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictExistsUnderBothNamesOfAnUnpublishedRename(boolean isResolved) throws IOException {
    createConflict("D/plan.txt");
    runFor(5);
    String mainText = gamma.readText("D/plan.txt");
    gamma.wipeIndexAndJournal();
    gamma.getDisk().renamePath("D", "E");
    if (isResolved) {
      resolveConflict(alpha, "D/plan.txt", "D/plan.txt");
    }
    runFor(5);
    gamma.startProcess();
    syncAfterDelay();

    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.readAllTexts().tailMap("E").values())
          .containsExactlyInAnyOrder("from alpha", "from beta");
      assertThat(device.readText("E/plan.txt")).isEqualTo(mainText);
      assertThat(device.listConflicts()).hasSize(isResolved ? 1 : 2);
    }
  }

  /** The seed decides whether the main file or its copy is captured first. */
  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, 9})
  void republishedConflictKeepsItsMainFile(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    conflictExistsUnderBothNamesOfAnUnpublishedRename(false);
  }

  private void crashAlphaAfterFirstCommit() {
    AtomicBoolean hasSentCommit = new AtomicBoolean();
    AtomicBoolean hasCrashed = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) -> {
          Frame frame = (Frame) message;
          if (frame.getRequest().hasPutCommit()) {
            hasSentCommit.set(true);
          } else if (hasSentCommit.get() && frame.hasResponse() && !hasCrashed.getAndSet(true)) {
            alpha.getNode().crashNode();
          }
        });
    waitUntil(hasCrashed::get);
  }
}
