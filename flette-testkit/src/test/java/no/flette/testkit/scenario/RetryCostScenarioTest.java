package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import no.flette.core.PathKeys;
import no.flette.platform.fs.FileStat;
import no.flette.simulation.OperationHook;
import no.flette.simulation.OperationHook.Operation;
import no.flette.simulation.WatcherFaults;
import no.flette.testkit.simulator.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A retry or a save costs only what has changed. */
class RetryCostScenarioTest extends BaseScenarioTest {
  @ParameterizedTest
  @EnumSource(names = {"OPEN", "SYNC"})
  void filesThatHaveFailedShareTheirUploads(Operation failing) throws IOException {
    int fileCount = 1000;
    denyOperations(alpha, (operation, path) -> operation == failing && path.startsWith("library/"));
    for (int index = 0; index < fileCount; index++) {
      alpha.getDisk().writeFile("library/" + index, createRandomBytes(40, index));
    }
    runFor(60);
    long startBytes = sumServerBytes();
    alpha.getNode().setOperationHook(OperationHook.NONE);
    runFor(20);
    assertThat(beta.listEntries()).hasSize(fileCount + 1);
    assertThat((sumServerBytes() - startBytes) / fileCount).isLessThan(1000);
  }

  @Test
  void fileWhoseSyncKeepsFailingHoldsBackNoImport() throws IOException {
    denyOperations(
        alpha, (operation, path) -> operation == Operation.SYNC && path.matches("library/.*00"));
    for (int index = 1; index <= 1000; index++) {
      alpha.getDisk().writeFile("library/" + index, createRandomBytes(40, index));
    }
    runFor(30);
    assertThat(beta.readAllTexts().size()).isEqualTo(990);
    assertThat(alpha.getFolderStatus().blockedCount()).isEqualTo(10);
  }

  /** Beyond 1,024 failed installs, a path loses its task between two retries. */
  @ParameterizedTest
  @CsvSource({
    "RENAME, 20, 200000",
    "RENAME, 1, 5000000",
    "RENAME, 1500, 4000",
    "WRITE, 20, 200000"
  })
  void versionThatCannotBeInstalledIsNotDownloadedAtEachRetry(
      Operation failing, int fileCount, int fileBytes) throws IOException {
    writeAndSync(alpha, "Photos/index", "first");
    cluster.getWorld().getNetwork().limitDownlink(beta.getNode(), 1L << 30);
    denyStagedFiles(failing);
    writePhotos(fileCount, fileBytes);
    runFor(30);
    assertThat(beta.listEntries()).hasSize(2);
    long startBytes = getReceivedBytes();
    runFor(120);
    assertThat(getReceivedBytes() - startBytes).isLessThan((long) fileCount * fileBytes / 10);
    beta.getNode().setOperationHook(OperationHook.NONE);
    runFor(40);
    for (int index = 0; index < fileCount; index++) {
      assertThat(beta.getDisk().readFile("Photos/" + index))
          .isEqualTo(createRandomBytes(fileBytes, index));
    }
  }

  @Test
  void keptDownloadsGiveWayToLaterVersionsAndDeletes() throws IOException {
    writeAndSync(alpha, "Photos/index", "first");
    denyStagedFiles(Operation.RENAME);
    writePhotos(1200, 100);
    runFor(40);
    assertThat(listStagedPaths()).hasSize(1200);
    Map<String, String> expected = new HashMap<>(Map.of("Photos/index", "first"));
    for (int index = 0; index < 1200; index += 2) {
      alpha.getDisk().deleteFile("Photos/" + index);
      alpha.writeText("Photos/" + (index + 1), "second");
      expected.put("Photos/" + (index + 1), "second");
    }
    runFor(60);
    beta.getNode().setOperationHook(OperationHook.NONE);
    runFor(660);
    assertEverywhere(expected);
    assertThat(listStagedPaths()).isEmpty();
  }

  @Test
  void keptDownloadThatWasDeletedIsFetchedAgain() throws IOException {
    denyStagedFiles(Operation.RENAME);
    alpha.writeText("plan", "first");
    runFor(30);
    beta.getDisk().deleteFile(listStagedPaths().getFirst());
    beta.getNode().setOperationHook(OperationHook.NONE);
    runFor(40);
    assertEverywhere(Map.of("plan", "first"));
  }

  @Test
  void saveAtTheWatchLimitListsNoUnwatchedDirectory() throws IOException {
    limitWatches();
    AtomicInteger listingCount = new AtomicInteger();
    beta.getNode()
        .setOperationHook((operation, _, path) ->
            listingCount.addAndGet(
                operation == Operation.LIST && path.equals("Archive/2020") ? 1 : 0));
    for (int index = 0; index < 20; index++) {
      beta.writeText("plan", "version " + index);
      beta.writeText("new-" + index, "new");
      beta.writeText("report.new", "version " + index);
      beta.getDisk().renameReplacing("report.new", "report");
      alpha.writeText("incoming", "version " + index);
      runFor(1);
    }
    assertThat(alpha.readAllTexts()).containsEntry("report", "version 19");
    assertThat(listingCount).as("the polls of 20 s").hasValueBetween(2, 3);
  }

  @ParameterizedTest
  @CsvSource({"Archive/2020/old, moved", "Archive/2020/old, New/moved", "plan, Archive/2020/moved"})
  void renameAcrossTheWatchLimitCarriesAConcurrentEdit(String source, String target)
      throws IOException {
    limitWatches();
    alpha.setIsolated(true);
    alpha.writeText(source, "edit");
    beta.getDisk().createDirectories(PathKeys.getParent(target));
    beta.getDisk().renamePath(source, target);
    runFor(20);
    alpha.setIsolated(false);
    syncAfterDelay();
    assertThat(gamma.readAllTexts()).hasSize(2).containsEntry(target, "edit");
  }

  /** Leaves {@code beta} the watches of its root and of its private area. */
  private void limitWatches() throws IOException {
    beta.getDisk().setWatcherFaults(new WatcherFaults(WatcherFaults.NONE.delay(), 0, 0, 2));
    writeFiles(alpha, Map.of("plan", "first", "Archive/2020/old", "old"));
    runFor(15);
  }

  private void writePhotos(int fileCount, int fileBytes) throws IOException {
    for (int index = 0; index < fileCount; index++) {
      alpha.getDisk().writeFile("Photos/" + index, createRandomBytes(fileBytes, index));
    }
  }

  private void denyStagedFiles(Operation failing) {
    denyOperations(beta, (operation, path) -> operation == failing && isStagedPath(path));
  }

  private List<String> listStagedPaths() {
    return beta.getDisk().listRecursively().entrySet().stream()
        .filter(
            entry -> entry.getValue().type() == FileStat.Type.FILE && isStagedPath(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean isStagedPath(String path) {
    return path.startsWith(".flette/files/");
  }

  private static void denyOperations(
      SimulatedDevice device, BiPredicate<Operation, String> isDenied) {
    device
        .getNode()
        .setOperationHook((operation, _, path) -> {
          if (isDenied.test(operation, path)) {
            throw new AccessDeniedException(path);
          }
        });
  }

  private long getReceivedBytes() {
    return cluster.getWorld().getNetwork().getDownlinkBytes(beta.getNode());
  }

  private long sumServerBytes() {
    return cluster.getServers().stream()
        .mapToLong(server -> server.getVolumeBytes() + server.getNode().getStoreBytes())
        .sum();
  }
}
