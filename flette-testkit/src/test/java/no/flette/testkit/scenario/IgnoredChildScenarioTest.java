package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A removed directory stays removed although a file in it was synced before a rule ignored it. */
class IgnoredChildScenarioTest extends BaseScenarioTest {
  @BeforeEach
  void createFiles() throws IOException {
    writeFiles(alpha, Map.of("P/CAD/plan.dwg", "plan", "P/CAD/cache/plan.bak", "backup"));
  }

  @ParameterizedTest
  @CsvSource({"*.bak, false", "*.bak, true", "cache/, false"})
  void removedDirectoryDoesNotReturn(String rule, boolean isRename) throws IOException {
    writeAndSync(alpha, ".fletteignore", rule);
    if (isRename) {
      alpha.getDisk().renamePath("P", "Q");
    } else {
      alpha.getDisk().deleteRecursively("P");
    }
    syncAfterDelay();
    assertThat(alpha.listEntries()).doesNotContainKey("P");
    assertThat(beta.readAllTexts()).containsValue("backup").doesNotContainKey("P/CAD/plan.dwg");
    alpha.restartProcess();
    beta.restartProcess();
    syncAfterDelay();
    assertThat(alpha.listEntries()).doesNotContainKey("P");
  }

  /** With some seeds, the device creates the directory before it has the rules. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void newDeviceDoesNotKeepTheRemovedDirectory(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    createFiles();
    writeAndSync(alpha, ".fletteignore", "*.bak");
    for (SimulatedDevice device : cluster.getDevices()) {
      device.getDisk().deleteRecursively("P");
    }
    cluster.awaitSynced();
    gamma.getNode().wipeDisks();
    gamma.startProcess();
    syncAfterDelay();
    for (SimulatedDevice device : cluster.getDevices()) {
      assertThat(device.listEntries()).as("%s", device).containsOnlyKeys(".fletteignore");
    }
  }

  @Test
  void newFileRecreatesTheRemovedDirectory() throws IOException {
    writeAndSync(alpha, ".fletteignore", "*.bak");
    alpha.getDisk().deleteRecursively("P");
    cluster.awaitSynced();
    writeAndSync(beta, "P/CAD/new.dwg", "new");
    assertThat(alpha.readAllTexts()).containsOnlyKeys(".fletteignore", "P/CAD/new.dwg");
  }

  @Test
  void moveBelowAnIgnoredFileEnds() throws IOException {
    writeFiles(alpha, Map.of("plan", "plan", "local/notes", "notes"));
    runFor(5);
    setPaused(beta, true);
    alpha.getDisk().deleteFile("local/notes");
    alpha.getDisk().createDirectory("local/notes");
    runFor(5);
    alpha.getDisk().renamePath("plan", "local/notes/plan");
    beta.writeText(".fletteignore", "/local/\n");
    runFor(5);
    setPaused(beta, false);
    syncAfterDelay();

    assertThat(beta.readAllTexts()).containsKey("local/notes").doesNotContainKey("plan");
    assertThat(alpha.readAllTexts()).containsEntry("local/notes/plan", "plan");
  }
}
