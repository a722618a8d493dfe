package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code gamma} rebuilds a lost index, and needs minutes to hash its files. */
class SlowRebuildScenarioTest extends BaseScenarioTest {
  /** A scan lists one level per work delay, so the depth sets the duration of the hashing. */
  private static final String DEEP_PATH = "d/".repeat(200) + "deep";

  private static final Duration WORK_DELAY = Duration.ofMillis(400);

  private final Map<String, String> expected = new TreeMap<>();

  @BeforeEach
  void startSlowRebuild() throws IOException {
    for (String path : new String[] {DEEP_PATH, "a/edited", "a/deleted", "a/diverged", "gone"}) {
      writeAndSync(alpha, path, "first " + path.length());
      expected.put(path, "first " + path.length());
    }
    writeAndSync(alpha, "history", "history");
    alpha.getDisk().deleteRecursively("history");
    cluster.awaitSynced();
    gamma.wipeIndexOfCopiedRoot();
    alpha.getDisk().deleteRecursively("gone");
    expected.remove("gone");
    writeExpected(DEEP_PATH, "changed before the rebuild");
    runFor(300);
    gamma.getNode().setWorkDelay(DelayRange.of(WORK_DELAY, WORK_DELAY));
  }

  @Test
  void newVersionsAndDeletesAreInstalledDuringTheHashing() throws IOException {
    gamma.startProcess();
    writeExpected("new/directory/file", "created");
    waitUntil(() -> containsText(gamma, "created"));
    alpha.getDisk().deleteRecursively("a/deleted");
    expected.remove("a/deleted");
    writeExpected("a/edited", "second");
    waitUntil(() -> containsText(gamma, "second") && !containsText(gamma, "first 9"));

    assertThat(gamma.readAllTexts())
        .containsOnlyKeys(DEEP_PATH, "a/edited", "a/diverged", "new/directory/file");
    finishRebuild();
    assertEverywhere(expected);
  }

  @Test
  void importInACheckpointIsInstalledDuringTheHashing() throws IOException {
    for (int index = 0; index < 2000; index++) {
      String path = "a/import/" + index / 100 + "/" + index;
      alpha.writeText(path, "");
      expected.put(path, "");
    }
    alpha.awaitAcknowledged();
    runFor(200);
    gamma.startProcess();
    runFor(40);

    assertThat(gamma.readAllTexts().keySet()).containsAll(expected.keySet());
    finishRebuild();
    assertEverywhere(expected);
  }

  @Test
  void unexplainedFileGetsTheNewVersionBesideIt() throws IOException {
    gamma.writeText("a/diverged", "offline edit");
    gamma.startProcess();
    writeExpected("a/diverged", "remote edit");
    waitUntil(() -> containsText(gamma, "remote edit"));

    assertThat(gamma.readText("a/diverged")).isEqualTo("offline edit");
    finishRebuild();
    cluster.awaitSynced();
    assertThat(alpha.readAllTexts()).containsValues("offline edit", "remote edit");
    assertThat(alpha.getFolderStatus().conflictCount()).isOne();
  }

  @Test
  void restartDuringTheHashingPublishesNoStaleFile() throws IOException {
    gamma.startProcess();
    writeExpected("a/edited", "second");
    waitUntil(() -> containsText(gamma, "second"));
    runFor(10);
    gamma.writeText("a/edited", "third");
    expected.put("a/edited", "third");
    waitUntil(() -> containsText(alpha, "third"));

    gamma.getNode().crashNode();
    gamma.startProcess();
    finishRebuild();
    assertEverywhere(expected);
  }

  @Test
  @ExpectedFailure(messagePart = "condition within 60 s")
  void deleteIsPublishedDuringTheHashing() throws IOException {
    gamma.startProcess();
    runFor(15);
    gamma.getDisk().deleteFile("a/deleted");

    waitUntil(() -> !alpha.listEntries().containsKey("a/deleted"));
  }

  private void writeExpected(String path, String text) throws IOException {
    alpha.writeText(path, text);
    alpha.awaitAcknowledged();
    expected.put(path, text);
  }

  private void finishRebuild() throws IOException {
    assertThat(containsText(gamma, "changed before the rebuild")).as("rebuild finished").isFalse();
    gamma.getNode().setWorkDelay(SimulatedNode.DEFAULT_WORK_DELAY);
  }
}
