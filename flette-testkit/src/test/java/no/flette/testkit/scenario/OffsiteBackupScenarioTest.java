package no.flette.testkit.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import no.flette.core.Hash;
import no.flette.core.PathKeys;
import no.flette.device.history.BackupRestore;
import no.flette.device.history.HistoryApi;
import no.flette.device.history.HistoryApi.RestoreStatus;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.backup.BackupVerifier;
import no.flette.grid.backup.BackupWriter;
import no.flette.grid.coding.FolderKeys;
import no.flette.grid.trust.Administrator;
import no.flette.platform.fs.FileStat;
import no.flette.platform.fs.NoSpaceException;
import no.flette.simulation.FileSystemProfile;
import no.flette.simulation.OperationHook;
import no.flette.simulation.SimulatedDisk;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedDevice;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code gamma}'s machine runs no daemon, and backs up a grid that collects garbage. */
class OffsiteBackupScenarioTest extends BaseScenarioTest {
  private static final int RETENTION_SECONDS = 30;
  private static final int COLLECTION_SECONDS = 3 * RETENTION_SECONDS;
  private static final int VOLUME_BYTES = 100_000;
  private static final int LISTED_COMMIT_COUNT = 3;
  private static final long LAST_RUN = Long.MAX_VALUE;

  private final Map<Long, SortedMap<String, String>> treesByTime = new TreeMap<>();
  private int outputCount;

  @BeforeEach
  @Override
  void startDefaultCluster() throws IOException {
    startCollectingCluster(1);
  }

  @Test
  void restoresCollectedHistoryWithoutAnyServer() throws IOException {
    alpha.getDisk().writeFile("draft/model", createRandomBytes(4_000_000, 1));
    alpha.getDisk().createDirectories("empty");
    alpha.getDisk().createSymlink("link", "draft/model");
    alpha.writeText("draft/zero", "");
    recordTree();
    for (int round = 0; round < 3; round++) {
      runBackup();
      runFor(COLLECTION_SECONDS);
      alpha.getDisk().renamePath(round == 0 ? "draft" : "final" + round, "final" + (round + 1));
      alpha.getDisk().writeFile("plan", createRandomBytes(200_000, 2 + round));
      recordTree();
    }
    alpha.getDisk().deleteRecursively("final3");
    recordTree();
    runBackup();
    runFor(COLLECTION_SECONDS);
    assertThat(runBackup().warnings()).isEmpty();

    assertThat(cluster.getServers().stream().mapToLong(SimulatedServer::getVolumeBytes).sum())
        .as("bytes on all servers")
        .isLessThan(4_000_000);
    assertThat(sumBackupBytes()).isBetween(4_600_000L, 4_650_000L);
    assertAllTreesAreRestorable();
  }

  @Test
  void appendsOnlyNewChunksAndKeepsThemSecret() throws IOException {
    byte[] model = createRandomBytes(2_000_000, 1);
    alpha.getDisk().writeFile("model", model);
    writeAndSync(alpha, "confidential name", "confidential text");
    runBackup();
    SortedMap<String, String> firstVolumes = describeTree(getBackupDisk(), "");

    beta.getDisk().writeFile("copy", model);
    recordTree();

    assertThat(runBackup().addedByteCount()).isBetween(1L, 5000L);
    assertThat(runBackup().addedByteCount()).isZero();
    assertThat(describeTree(getBackupDisk(), "")).containsAllEntriesOf(firstVolumes);
    for (String volume : listVolumes()) {
      assertThat(new String(getBackupDisk().readFile(volume), StandardCharsets.ISO_8859_1))
          .doesNotContain("confidential");
    }
    assertAllTreesAreRestorable();
  }

  @Test
  void restoresBothVersionsOfAConflictAfterAKeyRotation() throws IOException {
    writeAndSync(alpha, "old", "first epoch");
    runBackup();
    changeMembership(edit -> edit.rotateKey(getFolderId()));
    createConflict("plan.dwg");
    runBackup();
    writeAndSync(alpha, "new", "second epoch");
    runBackup();

    assertThat(restoreTree(LAST_RUN).values())
        .hasSize(4)
        .containsExactlyInAnyOrderElementsOf(describeTree(alpha.getDisk(), "").values());
  }

  @Test
  void refusesATimeWhoseChangesNoRunHasCopied() throws IOException {
    alpha.writeText("plan", "copied");
    recordTree();
    runBackup();
    writeAndSync(alpha, "plan", "missed");
    runFor(1);
    long missedMillis = getWallMillis();
    runFor(1);
    writeAndSync(alpha, "plan", "current");
    runFor(COLLECTION_SECONDS);
    recordTree();

    assertThat(runBackup().warnings()).singleElement().asString().contains("no run had copied");
    assertThatIOException()
        .isThrownBy(() -> restoreTree(missedMillis))
        .withMessageContainingAll("lacks changes", "previous run", "next whole tree");
    assertAllTreesAreRestorable();
  }

  /** A collection between two runs would change their number of steps. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAfterAPowerLossAtEveryStep(boolean isCollected) throws IOException {
    if (!isCollected) {
      super.startDefaultCluster();
      gamma.getNode().crashNode();
    }
    saveFiles(7);
    runFor(COLLECTION_SECONDS);
    boolean hasLostPower = true;
    long minAddedByteCount = Long.MAX_VALUE;
    for (int step = 1; hasLostPower; step++) {
      gamma.getNode().wipeDisks();
      hasLostPower = interruptBackup(step);
      gamma.getNode().losePower();
      assertThat(loadCatalog().listDamage(false)).isEmpty();
      if (hasLostPower) {
        minAddedByteCount = Math.min(minAddedByteCount, runBackup().addedByteCount());
      }
      assertThat(sumBackupBytes()).isLessThan(7 * VOLUME_BYTES * 102 / 100);
      assertThat(restoreTree(LAST_RUN)).isEqualTo(describeTree(alpha.getDisk(), ""));
    }
    assertThat(minAddedByteCount).isLessThan(VOLUME_BYTES);
  }

  @Test
  void fullDiskFailsTheRunAndLosesNothing() throws IOException {
    saveFiles(7);
    getBackupDisk().setUsableBytes(4 * VOLUME_BYTES);
    assertThatIOException().isThrownBy(this::runBackup).isInstanceOf(NoSpaceException.class);
    assertThat(verifyBackup().problems()).containsExactly("no run is complete");

    getBackupDisk().setUsableBytes(1 << 30);
    assertThat(runBackup().addedByteCount()).isLessThan(5 * VOLUME_BYTES);
    assertAllTreesAreRestorable();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flip", "truncate", "delete", "replace"})
  void namesAndRepairsEachDamagedVolume(String damage) throws IOException {
    saveFiles(5);
    runBackup();
    List<String> volumes = listVolumes();
    runBackup();
    SimulatedDisk disk = getBackupDisk();
    SimulatedDisk.Snapshot intact = disk.takeSnapshot();
    for (String volume : volumes) {
      disk.restoreSnapshot(intact);
      byte[] bytes = disk.readFile(volume);
      switch (damage) {
        case "flip" -> disk.corruptFile(volume);
        case "truncate" -> disk.writeFile(volume, Arrays.copyOf(bytes, bytes.length - 1));
        case "delete" -> disk.deleteFile(volume);
        default -> disk.writeFile(volume, disk.readFile(listVolumes().getLast()));
      }
      assertThat(verifyBackup().problems()).first().asString().startsWith(volume);

      assertThat(awaitBackup(/* isRepair= */ true).problems()).isEmpty();
      assertThat(verifyBackup().problems()).isEmpty();
      assertThat(restoreTree(LAST_RUN)).isEqualTo(describeTree(alpha.getDisk(), ""));
    }
  }

  @Test
  void reportsAFolderWhoseDirectoryIsMissing() throws IOException {
    saveFiles(2);
    runBackup();
    String folderName = loadCatalog().getFolderName();

    getBackupDisk().deleteRecursively(getFolderId().toString());

    assertThat(BackupCatalog.listFolders(getBackupDisk())).containsExactly(getFolderId());
    assertThat(loadCatalog().getFolderName()).isEqualTo(folderName);
    assertThat(verifyBackup().problems()).first().asString().contains("all volumes");
    runBackup();
    assertAllTreesAreRestorable();
  }

  @Test
  void reportsAndRewritesLostSummaries() throws IOException {
    writeAndSync(alpha, "plan", "first");
    runBackup();

    getBackupDisk().deleteRecursively("summaries");

    assertThat(verifyBackup().problems()).singleElement().asString().contains("00000000.summary");
    assertThat(runBackup().addedByteCount()).isZero();
    assertThat(verifyBackup().problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void lostVolumeWithCollectedHistoryIsNotRepaired(boolean hasLaterRun, boolean losesSummary)
      throws IOException {
    writeAndSync(alpha, "plan", "first");
    runBackup();
    alpha.writeText("plan", "second");
    recordTree();
    long lostMillis = getWallMillis() - 500;
    runBackup();
    String volume = listVolumes().getLast();
    writeAndSync(alpha, "plan", "third");
    runFor(COLLECTION_SECONDS);
    if (hasLaterRun) {
      runBackup();
    }

    getBackupDisk().deleteFile(volume);
    if (losesSummary) {
      getBackupDisk().deleteFile("summaries/" + volume.replace(".volume", ".summary"));
    }
    assertThat(verifyBackup().problems()).first().asString().startsWith(volume + ": missing");
    runBackup();

    assertThatIOException().isThrownBy(() -> restoreTree(lostMillis));
    BackupVerifier.Report report = verifyBackup();
    assertThat(report.problems()).anyMatch(problem -> problem.contains("lost"));
    assertThat(report.warnings()).singleElement().asString().contains(volume, "only what the grid");
    assertThat(restoreTree(LAST_RUN)).isEqualTo(describeTree(alpha.getDisk(), ""));
  }

  @Test
  void firstRunOnAFullDiskDoesNotSuggestAWrongKey() throws IOException {
    saveFiles(2);
    getBackupDisk().setUsableBytes(VOLUME_BYTES / 2);

    assertThatIOException().isThrownBy(this::runBackup).isInstanceOf(NoSpaceException.class);

    assertThat(verifyBackup().problems()).containsExactly("no run is complete");
    assertThat(loadCatalog().isUnreadable()).isFalse();
  }

  @Test
  void damagedChunkCostsOnlyItsFile() throws IOException {
    alpha.getDisk().writeFile("damaged", createRandomBytes(2 * VOLUME_BYTES, 1));
    writeAndSync(alpha, "intact", "text");
    runBackup();
    String volume = listVolumes().getFirst();
    byte[] bytes = getBackupDisk().readFile(volume);
    bytes[VOLUME_BYTES] = (byte) ~bytes[VOLUME_BYTES];
    getBackupDisk().writeFile(volume, bytes);

    assertThat(verifyBackup().problems()).hasSize(2).last().asString().startsWith("'damaged'");
    RestoreStatus status = runRestore(LAST_RUN);
    assertThat(status.skipped()).singleElement().asString().contains("damaged", volume);
    assertThat(describeOutput()).containsOnlyKeys("intact");
  }

  @Test
  void damagedBaseCostsNothingThatTheCopiedLogHas() throws IOException {
    alpha.writeText("old", "old");
    recordTree();
    runBackup();
    runFor(COLLECTION_SECONDS);
    runBackup();
    String path = listVolumes().getLast();
    alpha.writeText("new", "new");
    recordTree();
    runBackup();
    byte[] intact = getBackupDisk().readFile(path);

    // That volume ends with the base's page and header.
    for (int distance = 1; distance < 400; distance += 40) {
      byte[] damaged = intact.clone();
      damaged[damaged.length - distance] ^= 1;
      getBackupDisk().writeFile(path, damaged);

      assertThat(restoreTree(LAST_RUN)).containsOnlyKeys("old", "new");
    }
  }

  @Test
  void outageLeavesTheRunIncompleteUntilTheNextOne() throws IOException {
    saveFiles(2);
    List<SimulatedServer> unreachable = cluster.getServers().subList(2, SERVER_COUNT);
    unreachable.forEach(server -> server.setIsolated(true));

    assertThat(awaitBackup(/* isRepair= */ false).problems()).isNotEmpty();
    assertThatIOException()
        .isThrownBy(() -> restoreTree(LAST_RUN))
        .withMessageContaining("no complete run");

    unreachable.forEach(server -> server.setIsolated(false));
    runBackup();
    assertAllTreesAreRestorable();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void baseWithoutPagesHidesNoEarlierRun(boolean hasUncopiedSave) throws IOException {
    saveFiles(2);
    runBackup();
    SortedMap<String, String> copied = describeTree(alpha.getDisk(), "");
    if (hasUncopiedSave) {
      writeAndSync(alpha, "later", "later");
    }
    runFor(COLLECTION_SECONDS);
    cluster.getServers().subList(2, SERVER_COUNT).forEach(server -> server.setIsolated(true));
    assertThat(awaitBackup(/* isRepair= */ false).problems()).isNotEmpty();

    RestoreStatus status = runRestore(LAST_RUN, /* allowsPartialView= */ true);

    assertThat(describeOutput()).isEqualTo(copied);
    assertThat(status.warnings())
        .anyMatch(warning -> warning.contains("could not list all changes"));
  }

  @Test
  void copiesContentThatAnOutageWithheldInTheNextRun() throws IOException {
    alpha.getDisk().writeFile("model", createRandomBytes(50_000_000, 1));
    recordTree();
    CompletableFuture<BackupWriter.Report> backup = startBackup(/* isRepair= */ false);
    waitUntil(() -> !listVolumes().isEmpty());
    cluster.getServers().subList(2, SERVER_COUNT).forEach(server -> server.getNode().crashNode());

    assertThat(cluster.getWorld().awaitResult(backup).problems()).isNotEmpty();
    assertThat(verifyBackup().warnings())
        .singleElement()
        .asString()
        .contains("never copied: 'model'");

    cluster.startServers();
    assertThat(runBackup().addedByteCount()).isBetween(1L, 47_000_000L);
    assertAllTreesAreRestorable();
  }

  @Test
  void outdatedKeysHideNoRunAndShowNoDamage() throws IOException {
    FolderKeys keys =
        cluster.getAdministrator().listFolders(cluster.getInitialMembership()).getFirst().keys();
    saveFiles(1);
    long firstMillis = getWallMillis();
    runBackup();
    changeMembership(edit -> edit.rotateKey(getFolderId()));
    saveFiles(2);
    runBackup();

    BackupCatalog catalog = BackupCatalog.loadCatalog(getBackupDisk(), getFolderId(), keys);
    BackupVerifier verifier = new BackupVerifier(gamma.getEnvironment().scheduler(), catalog);

    assertThat(catalog.findUnreadableRun(LAST_RUN)).get().asString().contains("use --key");
    assertThat(catalog.findUnreadableRun(firstMillis)).isEmpty();
    assertThat(loadCatalog().findUnreadableRun(LAST_RUN)).isEmpty();
    assertThat(gamma.awaitResult(() -> verifier.verifyBackup(_ -> {})).problems())
        .singleElement()
        .asString()
        .contains("no key for epoch 1");
  }

  @Test
  void keyOfAnotherGridOpensNothing() throws IOException {
    saveFiles(1);
    runBackup();
    FolderKeys keys =
        Administrator.generateKeys(new SplittableRandom(99)).deriveReadKeys(getFolderId());
    BackupCatalog catalog = BackupCatalog.loadCatalog(getBackupDisk(), getFolderId(), keys);
    BackupVerifier verifier = new BackupVerifier(gamma.getEnvironment().scheduler(), catalog);

    assertThat(gamma.awaitResult(() -> verifier.verifyBackup(_ -> {})).problems())
        .first()
        .asString()
        .contains("another grid");
  }

  @Test
  void followsACollectionDuringTheRun() throws IOException {
    saveFiles(12);
    treesByTime.clear();
    CompletableFuture<BackupWriter.Report> backup = startBackup(/* isRepair= */ false);
    waitUntil(() -> !listVolumes().isEmpty());
    gamma.getNode().setPaused(true);
    assertThat(backup).isNotDone();
    for (int index = 0; index < 12; index++) {
      alpha.writeText("file" + index, "replaced " + index);
    }
    runFor(COLLECTION_SECONDS);
    gamma.getNode().setPaused(false);

    assertThat(cluster.getWorld().awaitResult(backup).problems()).isEmpty();
    treesByTime.put(LAST_RUN, describeTree(alpha.getDisk(), ""));
    assertAllTreesAreRestorable();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryTreeUnderRandomFaults(long seed) throws IOException {
    startCollectingCluster(seed);
    SplittableRandom random = cluster.getWorld().forkRandom();
    for (int round = 0; round < 10; round++) {
      changeRandomFiles(random, round);
      recordTree();
      SimulatedServer server = cluster.getServer(random.nextInt(SERVER_COUNT));
      List<Runnable> faults =
          List.of(
              server.getNode()::losePower,
              server.getNode()::wipeDisks,
              server.getNode()::crashNode,
              () -> server.setIsolated(true));
      cluster
          .getWorld()
          .scheduleTask(Duration.ofMillis(random.nextInt(50)), faults.get(random.nextInt(4)));
      interruptBackup(1 + random.nextInt(40));
      runBackup();
      gamma.getNode().losePower();
      runFor(1);
      server.setIsolated(false);
      cluster.startServers();
      runFor(random.nextInt(RETENTION_SECONDS));
    }
    assertAllTreesAreRestorable();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("flette.backup.seeds", 3));
  }

  private void startCollectingCluster(long seed) throws IOException {
    startCluster(
        new SimulatedCluster(seed, SERVER_COUNT, 3, Duration.ofSeconds(RETENTION_SECONDS)),
        FileSystemProfile.LINUX);
    gamma.getNode().crashNode();
  }

  private void changeRandomFiles(SplittableRandom random, int round) throws IOException {
    SimulatedDevice writer = random.nextBoolean() ? alpha : beta;
    List<String> paths = List.copyOf(writer.listEntries().keySet());
    if (!paths.isEmpty()) {
      String path = paths.get(random.nextInt(paths.size()));
      if (random.nextBoolean()) {
        writer.getDisk().renamePath(path, "moved" + round);
      } else {
        writer.getDisk().deleteRecursively(path);
      }
    }
    for (int count = 0; count < 3; count++) {
      int size = random.nextInt(random.nextInt(10) == 0 ? 3_000_000 : 50_000);
      String path = "directory%d/file%d".formatted(random.nextInt(2), random.nextInt(3));
      writer.getDisk().writeFile(path, createRandomBytes(size, random.nextInt()));
    }
  }

  /** Saves each file in a commit of its own. */
  private void saveFiles(int fileCount) throws IOException {
    for (int index = 0; index < fileCount; index++) {
      alpha.getDisk().writeFile("file" + index, createRandomBytes(VOLUME_BYTES, index));
      alpha.awaitAcknowledged();
    }
    recordTree();
  }

  private void recordTree() throws IOException {
    cluster.awaitSynced();
    runFor(1);
    treesByTime.put(getWallMillis(), describeTree(alpha.getDisk(), ""));
    runFor(1);
  }

  private void assertAllTreesAreRestorable() throws IOException {
    cluster.getServers().forEach(server -> server.getNode().wipeDisks());
    assertThat(verifyBackup().problems()).isEmpty();
    for (Map.Entry<Long, SortedMap<String, String>> tree : treesByTime.entrySet()) {
      assertThat(restoreTree(tree.getKey())).isEqualTo(tree.getValue());
    }
  }

  private CompletableFuture<BackupWriter.Report> startBackup(boolean isRepair) throws IOException {
    return SimulatedBackups.startBackup(
        gamma, new BackupWriter.Settings(isRepair, VOLUME_BYTES, LISTED_COMMIT_COUNT, _ -> {}));
  }

  /** Cuts the power before disk operation number {@code step}, and returns whether it came. */
  private boolean interruptBackup(int step) throws IOException {
    CompletableFuture<BackupWriter.Report> backup = startBackup(/* isRepair= */ false);
    AtomicInteger remainingCount = new AtomicInteger(step);
    gamma
        .getNode()
        .setOperationHook((_, _, _) -> {
          if (remainingCount.decrementAndGet() == 0) {
            gamma.getNode().losePower();
          }
        });
    waitUntil(() -> backup.isDone() || remainingCount.get() <= 0);
    gamma.getNode().setOperationHook(OperationHook.NONE);
    return !backup.isDone();
  }

  private BackupWriter.Report awaitBackup(boolean isRepair) throws IOException {
    return cluster.getWorld().awaitResult(startBackup(isRepair));
  }

  private BackupWriter.Report runBackup() throws IOException {
    BackupWriter.Report report = awaitBackup(/* isRepair= */ false);
    assertThat(report.problems()).isEmpty();
    return report;
  }

  /** Opens the backup with the administrator's secret alone. */
  private BackupCatalog loadCatalog() throws IOException {
    return BackupCatalog.loadCatalog(
        getBackupDisk(), getFolderId(), cluster.getAdministrator().deriveReadKeys(getFolderId()));
  }

  private BackupVerifier.Report verifyBackup() throws IOException {
    return gamma.awaitResult(() ->
        new BackupVerifier(gamma.getEnvironment().scheduler(), loadCatalog())
            .verifyBackup(_ -> {}));
  }

  private RestoreStatus runRestore(long timeMillis) throws IOException {
    return runRestore(timeMillis, /* allowsPartialView= */ false);
  }

  private RestoreStatus runRestore(long timeMillis, boolean allowsPartialView) throws IOException {
    outputCount++;
    HistoryApi.Time time = new HistoryApi.Time(timeMillis, false, allowsPartialView);
    HistoryApi.Output output = new HistoryApi.Output(getOutputDisk(), "tree");
    return gamma.awaitResult(() ->
        BackupRestore.startRestore(gamma.getEnvironment(), loadCatalog(), "", time, output)
            .awaitCompletion());
  }

  private SortedMap<String, String> restoreTree(long timeMillis) throws IOException {
    RestoreStatus status = runRestore(timeMillis);
    assertThat(status.error()).isNull();
    assertThat(status.skipped()).isEmpty();
    return describeOutput();
  }

  private SortedMap<String, String> describeOutput() throws IOException {
    return describeTree(getOutputDisk(), "tree/");
  }

  private static SortedMap<String, String> describeTree(SimulatedDisk disk, String prefix)
      throws IOException {
    SortedMap<String, String> descriptions = new TreeMap<>();
    for (Map.Entry<String, FileStat> entry : disk.listRecursively().entrySet()) {
      String path = entry.getKey();
      if (path.startsWith(prefix) && !PathKeys.isWithin(path, ".flette")) {
        descriptions.put(
            path.substring(prefix.length()),
            switch (entry.getValue().type()) {
              case DIRECTORY -> "directory";
              case SYMLINK -> "link to " + disk.readSymlink(path);
              default -> Hash.computeHash(disk.readFile(path)).toString();
            });
      }
    }
    return descriptions;
  }

  private List<String> listVolumes() {
    return getBackupDisk().listRecursively().keySet().stream()
        .filter(path -> path.endsWith(".volume"))
        .toList();
  }

  private long sumBackupBytes() {
    return getBackupDisk().listRecursively().values().stream().mapToLong(FileStat::size).sum();
  }

  private SimulatedDisk getBackupDisk() {
    return gamma.getNode().getDisk(SimulatedBackups.BACKUP_DISK);
  }

  private SimulatedDisk getOutputDisk() {
    return gamma.getNode().getDisk("output" + outputCount);
  }

  private long getWallMillis() {
    return alpha.getEnvironment().clock().getWallMillis();
  }
}
