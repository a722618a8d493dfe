package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import no.flette.simulation.FileSystemProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A renamed directory's old name is used again before {@code beta} has processed the rename. */
class ReplacedDirectoryRowScenarioTest extends BaseSpoolScenarioTest {
  /** With these seeds, the second directory takes over the row before the new file is sealed. */
  @ParameterizedTest
  @ValueSource(longs = {1, 4, 36, 52, 53, 55, 60})
  void queuedFileDoesNotFollowTheDirectoryThatTookItsParentsRow(long seed) throws IOException {
    startCluster(seed, SERVER_COUNT, FileSystemProfile.LINUX);
    writeAndSync(alpha, "Current/first", "first");
    runFor(3);
    setPaused(beta, true);
    beta.writeText("Current/offline", "offline");
    alpha.getDisk().renamePath("Current", "Issue 1");
    runFor(4);
    alpha.writeText("Current/second", "second");
    runFor(4);
    alpha.getDisk().renamePath("Current", "Issue 2");
    runFor(4);
    setPaused(beta, false);
    syncAfterDelay();

    assertEverywhere(
        Map.of("Issue 1/first", "first", "Issue 2/second", "second", "Issue 1/offline", "offline"));
  }

  @Test
  void lateRenameDeletesNoDirectoryThatWasInstalledAtTheOldName() throws IOException {
    writeAndSync(alpha, "Draft/plan", "plan");
    setPaused(beta, true);
    alpha.getDisk().createDirectory("Draft/empty");
    runFor(SETTLE_SECONDS);
    beta.writeText(".fletteignore", "Payroll\\*\n");
    runFor(1);
    beta.getDisk().renamePath("Draft", "Final");
    runFor(10);
    beta.getDisk().createDirectory("Draft");
    setPaused(beta, false);
    waitUntil(() -> beta.listEntries().containsKey("Draft/empty"));
    beta.writeText(".fletteignore", "Payroll/\n");
    syncAfterDelay();

    assertThat(alpha.listEntries()).containsKeys("Final/plan", "Draft/empty");
    assertThat(listVersions(alpha, "")).noneMatch(version -> version.path().equals("Final/empty"));
  }
}
