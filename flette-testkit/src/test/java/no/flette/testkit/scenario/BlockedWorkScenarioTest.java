package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import no.flette.device.work.BlockedPath;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Waits fail for errors that the user must fix, and downloads never fill the disk. */
class BlockedWorkScenarioTest extends BaseScenarioTest {
  private static final long MIN_RESERVE_BYTES = 16 << 20;

  @Test
  void waitDoesNotSucceedForAnEditWithoutWriteAccess() throws IOException {
    writeAndSync(alpha, "plan", "first");
    changeMembership(edit -> edit.grantAccess(beta.getDeviceName(), getFolderId(), false));
    beta.awaitSynced();
    beta.writeText("plan", "second");
    CompletableFuture<Void> wait = startWait(beta);
    runFor(120);
    assertThat(wait.state()).isNotEqualTo(Future.State.SUCCESS);
  }

  @Test
  void waitFailsForANewDirectoryWhileTheIgnoreFileIsInvalid() throws IOException {
    beta.writeText(".fletteignore", "Render\\cache");
    beta.writeText("P/Q/new", "new");
    assertThatIOException()
        .isThrownBy(beta::awaitAcknowledged)
        .withMessageContaining(".fletteignore");
    beta.restartProcess();
    assertThatIOException().isThrownBy(beta::awaitSynced).withMessageContaining(".fletteignore");
  }

  @Test
  void waitFailsForAFileThatCannotBeFlushed() throws IOException {
    beta.getNode()
        .setOperationHook((operation, _, path) -> {
          if (operation == OperationHook.Operation.SYNC && path.equals("plan")) {
            throw new IOException("Input/output error");
          }
        });
    beta.writeText("plan", "plan");
    beta.writeText("other", "other");
    assertThatIOException().isThrownBy(beta::awaitAcknowledged).withMessageContaining("plan");
    waitUntil(() -> containsText(alpha, "other"));
    beta.getNode().setOperationHook(OperationHook.NONE);
    assertEverywhere(Map.of("plan", "plan", "other", "other"));
  }

  @Test
  void offlineWaitCoversANewFileOutsideTheSelection() throws IOException {
    restartWithSelection(beta, List.of(), List.of("Archive"));
    beta.setIsolated(true);
    beta.writeText("Archive/new", "new");
    CompletableFuture<Void> wait = startWait(beta);
    runFor(300);
    assertThat(wait).isNotDone();
    beta.setIsolated(false);
    cluster.getWorld().awaitResult(wait);
    beta.getNode().crashNode();
    alpha.awaitSynced();
    assertThat(alpha.readAllTexts()).containsEntry("Archive/new", "new");
  }

  @Test
  void ignoredHeldAndUnsyncablePathsDoNotFailAWait() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    writeFiles(alpha, Map.of(".fletteignore", "*.bak", "plan.dwg", "first"));
    writeFiles(beta, Map.of("plan.bak", "ignored", "plan.dwl", "lock"));
    beta.getDisk().makeUnreadable("plan.bak");
    writeFiles(
        alpha, Map.of("plan.dwg", "second", "a:b", "illegal on Windows", ".Flette", "reserved"));
    assertThat(alpha.getFolderStatus().blocked()).extracting(BlockedPath::path).contains(".Flette");
    assertThat(beta.getFolderStatus().blocked()).extracting(BlockedPath::path).contains("a:b");
    assertThat(beta.getFolderStatus().problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4000, 300", "400000, 6", "1500000, 2"})
  void downloadsLeaveAReserveAndFailOnlyTheSyncedWait(int fileBytes, int fileCount)
      throws IOException {
    beta.getDisk().setUsableBytes(MIN_RESERVE_BYTES + 500_000);
    for (int index = 0; index < fileCount; index++) {
      alpha.getDisk().writeFile("Scans/" + index, createRandomBytes(fileBytes, index));
    }
    alpha.awaitAcknowledged();
    runFor(30);
    assertThat(beta.getDisk().getUsableBytes()).isGreaterThanOrEqualTo(MIN_RESERVE_BYTES);
    assertThatIOException().isThrownBy(beta::awaitSynced).withMessageContaining("Scans");
    beta.writeText("local", "local");
    beta.awaitAcknowledged();

    beta.getDisk().setUsableBytes(1L << 40);
    cluster.awaitSynced();
    assertThat(beta.listEntries())
        .hasSize(fileCount + 2)
        .containsOnlyKeys(alpha.listEntries().keySet());
  }

  @Test
  void listedPathsDoNotHideAFullDisk() throws IOException {
    startCluster(1, SERVER_COUNT, FileSystemProfile.WINDOWS);
    for (int index = 0; index < 1100; index++) {
      alpha.writeText("illegal:" + index, "");
    }
    cluster.awaitSynced();
    beta.getDisk().setUsableBytes(1 << 20);
    alpha.writeText("scan", "scan");
    alpha.awaitAcknowledged();
    runFor(120);
    assertThat(beta.getFolderStatus().blocked().getFirst().kind())
        .isEqualTo(BlockedPath.Kind.NO_SPACE);
    assertThatIOException().isThrownBy(beta::awaitSynced).withMessageContaining("scan");
  }

  @Test
  void exclusionEndsTheFailureOnAFullDisk() throws IOException {
    writeAndSync(alpha, "Scans/old", "old");
    beta.getDisk().setUsableBytes(1 << 20);
    alpha.getDisk().writeFile("Scans/new", createRandomBytes(2 << 20, 1));
    alpha.awaitAcknowledged();
    assertThatIOException().isThrownBy(beta::awaitSynced).withMessageContaining("Scans/new");
    restartWithSelection(beta, List.of(), List.of("Scans"));
    cluster.awaitSynced();
    assertThat(beta.listEntries()).isEmpty();
    assertThat(alpha.listEntries()).containsKeys("Scans/old", "Scans/new");
  }

  private static CompletableFuture<Void> startWait(SimulatedDevice device) throws IOException {
    record StartedWait(CompletableFuture<Void> result) {}
    return device
        .awaitResult(() ->
            CompletableFuture.completedFuture(
                new StartedWait(device.getProgram().awaitAcknowledged())))
        .result();
  }
}
