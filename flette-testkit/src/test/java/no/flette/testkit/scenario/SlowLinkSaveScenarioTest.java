package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed save reaches the history although its device counts as connected all the time. */
class SlowLinkSaveScenarioTest extends BaseSpoolScenarioTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final int UPLINK_BYTES_PER_SECOND = 2_500_000;
  private static final int SAVE_INTERVAL_SECONDS = 2;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveThatIsOverwrittenDuringItsUploadIsKept(boolean isRemoved) throws IOException {
    limitUplink();
    int size = 24 * MEBIBYTE;
    for (int index = 0; index < 2; index++) {
      alpha.getDisk().writeFile("model", createRandomBytes(size + index, index));
      runFor(SAVE_INTERVAL_SECONDS);
    }
    if (isRemoved) {
      alpha.getDisk().deleteFile("model");
    } else {
      alpha.writeText("model", "last");
    }
    runFor(120);

    assertEverywhere(isRemoved ? Map.of() : Map.of("model", "last"));
    assertThat(listVersions(beta, "model"))
        .extracting(entry -> entry.size() - size)
        .endsWith(1L, 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeSavesWithEqualSizeAndTimeAreComparedByContent(boolean hasNewContent)
      throws IOException {
    limitUplink();
    for (int index = 0; index < 2; index++) {
      alpha
          .getDisk()
          .writeFile("container", createRandomBytes(24 * MEBIBYTE, hasNewContent ? index : 0));
      try (FileHandle file =
          alpha.getDisk().openFile("container", FileSystem.OpenMode.READ_WRITE)) {
        file.setAttributes(1_000_000_000L, false);
      }
      runFor(SAVE_INTERVAL_SECONDS);
    }
    runFor(120);

    cluster.awaitSynced();
    assertThat(listVersions(beta, "container")).hasSize(hasNewContent ? 2 : 1);
    assertThat(beta.getDisk().readFile("container"))
        .isEqualTo(alpha.getDisk().readFile("container"));
  }

  @Test
  void savesThatWaitForATransferSlotAreKept() throws IOException {
    limitUplink();
    for (int index = 0; index < 60; index++) {
      alpha.getDisk().writeFile("import/" + index, createRandomBytes(MEBIBYTE / 2, index));
    }
    for (String text : SAVES) {
      alpha.writeText("import/notes", text);
      runFor(SAVE_INTERVAL_SECONDS);
    }
    for (int index = 0; index < 60; index++) {
      alpha.writeText("import/" + index, "cropped");
    }
    runFor(120);
    cluster.awaitSynced();

    assertThat(readHistoryTexts("import/notes")).isEqualTo(SAVES);
    assertThat(listVersions(beta, "import"))
        .filteredOn(entry -> entry.size() == MEBIBYTE / 2)
        .hasSize(60);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void savesDuringTheUploadOfADeleteAreKept(int outageSeconds) throws IOException {
    writeAndSync(alpha, "plan", "shared");
    runFor(SETTLE_SECONDS);
    alpha.setIsolated(true);
    alpha.getDisk().deleteFile("plan");
    for (String text : SAVES) {
      runFor(SAVE_INTERVAL_SECONDS);
      alpha.writeText("plan", text);
    }
    runFor(outageSeconds);
    alpha.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(Map.of("plan", "save 3"));
    assertThat(readHistoryTexts("plan")).isEqualTo(List.of("shared", "save 1", "save 2", "save 3"));
  }

  @Test
  void saveThatIsRenamedWhileItWaitsIsPublishedOnce() throws IOException {
    writeAndSync(alpha, "plans/draft.dwg", "original");
    limitUplink();
    for (int index = 0; index < 20; index++) {
      alpha.getDisk().writeFile("photos" + index + "/photo", createRandomBytes(1_500_000, index));
    }
    runFor(SAVE_INTERVAL_SECONDS);
    int size = 1_400_000;
    alpha.getDisk().writeFile("plans/draft.dwg", createRandomBytes(size, -1));
    runFor(SETTLE_SECONDS);
    alpha.getDisk().renamePath("plans/draft.dwg", "plans/final.dwg");
    runFor(120);
    cluster.awaitSynced();

    assertThat(listVersions(beta, "plans"))
        .filteredOn(entry -> entry.size() == size)
        .extracting(entry -> entry.path())
        .containsExactly("plans/draft.dwg");
    assertThat(beta.getDisk().readFile("plans/final.dwg")).isEqualTo(createRandomBytes(size, -1));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void savesAroundALateDetectedRenameKeepTheirOrder(boolean isPaused, boolean isRestarted)
      throws IOException {
    writeAndSync(alpha, "draft/plan", "shared");
    runFor(SETTLE_SECONDS);
    setPaused(alpha, isPaused);
    alpha.setIsolated(true);
    alpha.writeText("draft/plan", "save 1");
    runFor(SAVE_INTERVAL_SECONDS);
    // No rename is examined while the rules are invalid.
    alpha.writeText(".fletteignore", "Payroll\\*\n");
    runFor(1);
    alpha.getDisk().renamePath("draft", "final");
    runFor(1);
    alpha.writeText("final/plan", "save 2");
    runFor(1);
    alpha.getDisk().deleteFile(".fletteignore");
    runFor(SETTLE_SECONDS);
    if (isRestarted) {
      alpha.restartProcess();
    }
    setPaused(alpha, false);
    alpha.setIsolated(false);
    syncAfterDelay();

    assertEverywhere(Map.of("final/plan", "save 2"));
    assertThat(readHistoryTexts("final/plan"))
        .filteredOn(SAVES::contains)
        .containsExactly("save 1", "save 2");
  }

  private void limitUplink() {
    cluster.getWorld().getNetwork().limitUplink(alpha.getNode(), UPLINK_BYTES_PER_SECOND);
  }
}
