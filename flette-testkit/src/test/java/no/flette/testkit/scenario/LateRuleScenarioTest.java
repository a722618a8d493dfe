package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import no.flette.device.DeviceApi;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ignore rules that a device learns after it has found the files that they cover. */
class LateRuleScenarioTest extends BaseScenarioTest {
  private static final String IGNORE_FILE = ".fletteignore";

  @BeforeEach
  void createIgnoreFile() throws IOException {
    writeAndSync(alpha, IGNORE_FILE, "*.log\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningDeviceAppliesAnAcknowledgedRule(boolean isStopped) throws IOException {
    for (int round = 0; round < 10; round++) {
      if (isStopped) {
        beta.getNode().crashNode();
      } else {
        setPaused(beta, true);
      }
      alpha.writeText(IGNORE_FILE, alpha.readText(IGNORE_FILE) + "secret" + round + "\n");
      alpha.awaitAcknowledged();
      beta.writeText("secret" + round, "secret");
      beta.writeText("public" + round, "public");
      runFor(3);
      if (isStopped) {
        beta.startProcess();
      } else {
        setPaused(beta, false);
      }
      cluster.awaitSynced();

      assertThat(alpha.getFolderStatus().fileCount()).isEqualTo(round + 2);
    }
  }

  @Test
  void ruleStopsAFileThatIsBeingUploaded() throws IOException {
    beta.getDisk().writeFile("private.mp4", createRandomBytes(40 << 20, 1));
    waitUntil(() ->
        beta.getProgram().getStatus().transfers().values().stream()
            .anyMatch(transfers -> !transfers.isEmpty()));

    beta.writeText(IGNORE_FILE, "private.mp4\n");

    syncAfterDelay();
    assertThat(alpha.getFolderStatus().fileCount()).isEqualTo(1);
    assertThat(beta.getFolderStatus().queuedCount()).isZero();
  }

  @Test
  void ignoredDocumentIsNotAnnouncedAsOpen() throws IOException {
    writeAndSync(alpha, "plan.dwg", "plan");
    beta.writeText("notice.log", "secret");
    beta.writeText(".~lock.notice.log#", "lock");
    beta.writeText("plan.dwl", "lock");

    syncAfterDelay();

    assertThat(alpha.getFolderStatus().openElsewhere())
        .extracting(DeviceApi.OpenDocument::path)
        .containsExactly("plan.dwg");
  }

  @Test
  void deleteOfAFileIsPublishedIfAnIgnoredDirectoryTakesItsName() throws IOException {
    alpha.writeText(IGNORE_FILE, "cache/\n");
    writeAndSync(alpha, "cache", "file");

    alpha.getDisk().deleteFile("cache");
    alpha.writeText("cache/tile", "tile");

    syncAfterDelay();
    assertThat(beta.listEntries()).containsOnlyKeys(IGNORE_FILE);
    assertThat(alpha.readText("cache/tile")).isEqualTo("tile");
  }
}
