package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import no.flette.device.DeviceApi;
import no.flette.platform.fs.FileHandle;
import no.flette.platform.fs.FileSystem.OpenMode;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplicationScenarioTest extends BaseHistoryScenarioTest {
  @Test
  void lockedDocumentGetsAnIncomingCopyUntilItIsClosed() throws IOException {
    writeAndSync(alpha, "plan.dwg", "first");
    beta.writeText("plan.dwl", "lock");
    writeAndSync(alpha, "plan.dwg", "second");
    assertThat(beta.readText("plan.dwg")).isEqualTo("first");
    assertThat(findPath(beta, "second")).startsWith("plan.incoming-d000-");
    assertThat(beta.getFolderStatus().blockedCount()).isOne();
    beta.getDisk().deleteFile(findPath(beta, "second"));
    cluster.awaitSynced();
    beta.getDisk().deleteFile("plan.dwl");
    assertEverywhere(Map.of("plan.dwg", "second"));
  }

  @Test
  void openNoticeReachesOtherDevicesAndExpires() throws IOException {
    writeAndSync(alpha, "d/plan.dwg", "first");
    beta.writeText("d/plan.dwl", "lock");
    runFor(300);
    assertThat(alpha.getFolderStatus().openElsewhere())
        .containsExactly(new DeviceApi.OpenDocument("d/plan.dwg", "d001"));
    beta.getDisk().deleteFile("d/plan.dwl");
    runFor(1);
    assertThat(alpha.getFolderStatus().openElsewhere()).isEmpty();
    beta.writeText("d/plan.dwl", "lock");
    waitUntil(() -> !gamma.getFolderStatus().openElsewhere().isEmpty());
    beta.getNode().crashNode();
    runFor(101);
    assertThat(gamma.getFolderStatus().openElsewhere()).isEmpty();
  }

  @Test
  void revitWorksharingIsReportedAsUnsupported() throws IOException {
    writeAndSync(alpha, "Hus_backup/notes", "an ordinary directory");
    assertThat(alpha.getFolderStatus().problems()).isEmpty();
    writeAndSync(alpha, "Hus_backup/Hus.slog", "log");
    assertThat(alpha.getFolderStatus().problems())
        .singleElement()
        .asString()
        .contains("Hus_backup", "unsupported");
  }

  @Test
  void saveOfALockedDocumentIsARealConflict() throws IOException {
    writeAndSync(alpha, "budget.xlsx", "first");
    beta.writeText("~$budget.xlsx", "lock");
    writeAndSync(alpha, "budget.xlsx", "second");
    beta.writeText("budget.xlsx", "saved from memory");
    beta.getDisk().deleteFile("~$budget.xlsx");
    assertConflictEverywhere("budget.xlsx", "second", "saved from memory");
  }

  @Test
  void writesThroughAnOpenHandleArePublished() throws IOException {
    writeAndSync(alpha, "f", "first");
    try (FileHandle file = beta.getDisk().openFile("f", OpenMode.READ_WRITE)) {
      writeAndSync(alpha, "f", "remote");
      file.writeBytes(0, ByteBuffer.wrap("early".getBytes(UTF_8)));
      waitUntil(() -> containsText(alpha, "early"));
      file.writeBytes(0, ByteBuffer.wrap("later".getBytes(UTF_8)));
    }
    assertConflictEverywhere("f", "remote", "later");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 30, 300})
  void savesByRenameToBackupAreOneChain(int pauseMillis) throws IOException {
    writeAndSync(alpha, "plan.dwg", "save 0");
    SimulatedDisk disk = alpha.getDisk();
    for (int save = 1; save <= 20; save++) {
      alpha.writeText("save.tmp", "save " + save);
      if (save > 1) {
        disk.deleteFile("plan.bak");
      }
      disk.renamePath("plan.dwg", "plan.bak");
      assertDocumentStays(pauseMillis);
      disk.renamePath("save.tmp", "plan.dwg");
      assertDocumentStays(pauseMillis);
    }
    assertEverywhere(Map.of("plan.dwg", "save 20", "plan.bak", "save 19"));
    assertThat(listVersions(beta, "plan.dwg"))
        .isNotEmpty()
        .allMatch(entry -> entry.kind().equals("file"));
  }

  @Test
  void slowUploadDoesNotBlockTheApplication() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    cluster.getWorld().getNetwork().limitUplink(beta.getNode(), 2_000_000);
    beta.getDisk().writeFile("model.rvt", createRandomBytes(8 << 20, 1));
    runFor(3);
    beta.getDisk().renamePath("model.rvt", "model.0001.rvt");
    beta.writeText("model.rvt", "saved");
    beta.getDisk().deleteFile("model.0001.rvt");
    assertEverywhere(Map.of("model.rvt", "saved"));
  }

  private void assertDocumentStays(int millis) {
    assertThat(
            cluster
                .getWorld()
                .runUntil(
                    () ->
                        !beta.listEntries().containsKey("plan.dwg")
                            || beta.getFolderStatus().conflictCount() > 0,
                    Duration.ofMillis(millis)))
        .isFalse();
  }
}
