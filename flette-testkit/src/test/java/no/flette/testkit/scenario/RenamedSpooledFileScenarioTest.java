package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import no.flette.server.config.ServerConfig;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file whose spooled save has a new inode is renamed while the daemon is stopped. */
class RenamedSpooledFileScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void deleteWaitsForTheNewNameOnAFullGrid() throws IOException {
    writeFiles(alpha, Map.of("plans/draft.dwg", "v1", "plans/final.dwg", "old"));
    runFor(3);
    setUsableBytes(ServerConfig.DEFAULT.reservedBytes() - 1);
    alpha.writeText("plans/draft.dwg.tmp", "v2");
    alpha.getDisk().renameReplacing("plans/draft.dwg.tmp", "plans/draft.dwg");
    runFor(5);
    alpha.getNode().crashNode();
    alpha.getDisk().renameReplacing("plans/draft.dwg", "plans/final.dwg");
    // The scan finds the removal only after the servers have rejected the save once more.
    alpha.getDisk().makeUnreadable("plans");
    alpha.startProcess();
    runFor(2);
    alpha.getDisk().makeAllReadable();
    runFor(20);

    assertThat(beta.readAllTexts())
        .isEqualTo(Map.of("plans/draft.dwg", "v1", "plans/final.dwg", "old"));
    setUsableBytes(1L << 40);
    runFor(30);
    assertEverywhere(Map.of("plans/final.dwg", "v2"));
  }

  @Test
  void saveOfALaterFileAtTheOldNameIsNoVersionOfTheRenamedOne() throws IOException {
    writeAndSync(alpha, "draft.dwg", "v1");
    runFor(3);
    setPaused(alpha, true);
    alpha.getDisk().renamePath("draft.dwg", "final.dwg");
    alpha.writeText("final.dwg", "v2");
    alpha.writeText("draft.dwg", "another file");
    runFor(3);
    alpha.getDisk().renamePath("draft.dwg", "notes.txt");
    cluster.getWorld().runFor(Duration.ofMillis(400));
    alpha.restartProcess();
    runFor(3);
    setPaused(alpha, false);

    assertEverywhere(Map.of("final.dwg", "v2", "notes.txt", "another file"));
    assertThat(listVersions(beta, "final.dwg"))
        .noneMatch(version -> version.size() == "another file".length());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renamedConflictCopyStaysUntilTheGridAcceptsItsNewName(boolean isRestarted)
      throws IOException {
    createConflict("plan.dwg");
    runFor(3);
    // The edit must replace the renamer's main file, and not the version of the renamed copy.
    SimulatedDevice renamer = gamma.readText("plan.dwg").equals("from alpha") ? alpha : beta;
    Map.Entry<String, String> copy = renamer.readAllTexts().firstEntry();
    renamer.getDisk().renamePath(copy.getKey(), "variant.txt");
    gamma.writeText("plan.dwg", "edit");
    gamma.awaitAcknowledged();
    setUsableBytes(ServerConfig.DEFAULT.reservedBytes() - 1);
    runFor(60);
    if (isRestarted) {
      renamer.restartProcess();
      runFor(60);
    }

    assertThat(gamma.readAllTexts())
        .as("versions during the full grid")
        .containsValue(copy.getValue());

    setUsableBytes(Long.MAX_VALUE / 2);
    syncAfterDelay();
    assertEverywhere(Map.of("plan.dwg", "edit", "variant.txt", copy.getValue()));
  }

  private void setUsableBytes(long usableBytes) {
    cluster.getServers().forEach(server -> server.getDisk().setUsableBytes(usableBytes));
  }
}
