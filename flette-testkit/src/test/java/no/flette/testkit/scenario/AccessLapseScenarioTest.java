package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code beta} deletes files offline, and then learns that it has lost write access. */
class AccessLapseScenarioTest extends BaseSpoolScenarioTest {
  private static final Map<String, String> FILES =
      Map.of("obsolete/plan", "obsolete", "kept", "kept");

  @BeforeEach
  void queueDelete() throws IOException {
    writeFiles(alpha, FILES);
    runFor(SETTLE_SECONDS);
    setPaused(beta, true);
    beta.getDisk().deleteRecursively("obsolete");
    runFor(SETTLE_SECONDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelledRetirementPublishesOnlyTheDeleteThatPrecededIt(boolean isRestarted)
      throws IOException {
    long wallMillis = alpha.getNode().getEnvironment().clock().getWallMillis();
    changeMembership(edit -> edit.retireFolder(getFolderId(), wallMillis));
    runFor(SETTLE_SECONDS);
    deleteAndReconnect();
    if (isRestarted) {
      beta.restartProcess();
      runFor(SETTLE_SECONDS);
    }

    changeMembership(edit -> edit.cancelRetirement(getFolderId()));
    runFor(3 * SETTLE_SECONDS);

    assertEverywhere(Map.of("kept", "kept"));
    assertThat(alpha.listEntries()).containsOnlyKeys("kept");
  }

  @Test
  void deleteThatIsStillSettlingAtTheRetirementIsPublished() throws IOException {
    gamma.getDisk().deleteFile("kept");
    cluster.getWorld().runFor(Duration.ofMillis(300));
    long wallMillis = alpha.getEnvironment().clock().getWallMillis();
    changeMembership(edit -> edit.retireFolder(getFolderId(), wallMillis));
    runFor(60);

    changeMembership(edit -> edit.cancelRetirement(getFolderId()));
    setPaused(beta, false);
    runFor(60);

    assertEverywhere(Map.of());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void renameWithoutAnyAccessIsPublishedAsARename(boolean isRetired, boolean isRestarted)
      throws IOException {
    setPaused(beta, false);
    writeFiles(alpha, Map.of("Draft/plan", "plan", "Draft/deleted", "deleted", "note", "note"));
    runFor(SETTLE_SECONDS);
    long wallMillis = alpha.getEnvironment().clock().getWallMillis();
    changeMembership(edit -> {
      if (isRetired) {
        edit.retireFolder(getFolderId(), wallMillis);
      } else {
        edit.revokeAccess(beta.getDeviceName(), getFolderId());
      }
    });
    runFor(SETTLE_SECONDS);
    if (isRestarted) {
      beta.restartProcess();
      runFor(SETTLE_SECONDS);
    }
    beta.getDisk().renamePath("kept", "renamed");
    beta.getDisk().renamePath("Draft", "Final");
    beta.getDisk().renamePath("note", "removed");
    runFor(3 * SETTLE_SECONDS);
    beta.getDisk().deleteFile("Final/deleted");
    beta.getDisk().deleteFile("removed");
    runFor(3 * SETTLE_SECONDS);

    changeMembership(edit -> {
      if (isRetired) {
        edit.cancelRetirement(getFolderId());
      } else {
        edit.grantAccess(beta.getDeviceName(), getFolderId(), true);
      }
    });
    runFor(3 * SETTLE_SECONDS);

    assertEverywhere(
        Map.of(
            "renamed", "kept", "Final/plan", "plan", "Final/deleted", "deleted", "note", "note"));
  }

  @Test
  void readOnlyDeviceDownloadsTheFilesAgain() throws IOException {
    setWriteAccess(false);
    deleteAndReconnect();
    assertEverywhere(FILES);

    setWriteAccess(true);

    assertEverywhere(FILES);
  }

  @Test
  void queuedRenameStillReplacesItsTarget() throws IOException {
    beta.writeText("new", "new");
    runFor(SETTLE_SECONDS);
    beta.getDisk().renameReplacing("new", "kept");
    runFor(SETTLE_SECONDS);
    setWriteAccess(false);
    setPaused(beta, false);
    runFor(3 * SETTLE_SECONDS);

    setWriteAccess(true);

    assertEverywhere(Map.of("obsolete/plan", "obsolete", "kept", "new"));
  }

  private void deleteAndReconnect() throws IOException {
    beta.getDisk().deleteFile("kept");
    runFor(3 * SETTLE_SECONDS);
    setPaused(beta, false);
    runFor(3 * SETTLE_SECONDS);
  }

  private void setWriteAccess(boolean canWrite) throws IOException {
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), canWrite));
    runFor(SETTLE_SECONDS);
  }
}
