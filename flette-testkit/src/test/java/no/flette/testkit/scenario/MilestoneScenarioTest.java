package no.flette.testkit.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import no.flette.core.DotSet;
import no.flette.core.Hash;
import no.flette.device.history.BackupRestore;
import no.flette.device.history.HistoryApi;
import no.flette.grid.backup.ArchiveVerifier;
import no.flette.grid.backup.BackupCatalog;
import no.flette.grid.backup.BackupMilestones;
import no.flette.grid.backup.BackupSearch;
import no.flette.grid.backup.BackupVerifier;
import no.flette.grid.backup.BackupWriter;
import no.flette.grid.client.GridClient;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.WireTypes;
import no.flette.grid.history.FileScope;
import no.flette.grid.inspect.GridStatus;
import no.flette.grid.milestone.Milestone;
import no.flette.grid.proto.Frame;
import no.flette.grid.proto.Request;
import no.flette.grid.trust.Administrator;
import no.flette.grid.trust.Identity;
import no.flette.server.config.ServerConfig;
import no.flette.simulation.DelayRange;
import no.flette.simulation.SimulatedDisk;
import no.flette.simulation.SimulatedNode;
import no.flette.testkit.simulator.SimulatedCluster;
import no.flette.testkit.simulator.SimulatedServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What keeps the content of a milestone on the servers, and what ends it. */
class MilestoneScenarioTest extends BaseMilestoneScenarioTest {
  private static final int FILE_BYTES = 1_500_000;
  private static final byte[] CONTENT = createRandomBytes(FILE_BYTES, 1);
  private static final Map<String, Hash> EXPECTED = Map.of("plan", Hash.computeHash(CONTENT));

  @Test
  void restoresFromThreeServersAfterDeleteAndCollection() throws IOException {
    alpha.getDisk().writeFile("unkept", createRandomBytes(FILE_BYTES, 2));
    saveFile();
    AtomicLong sentBytes = new AtomicLong();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) ->
            sentBytes.addAndGet(
                sender.equals(beta.getNode()) ? ((Frame) message).getSerializedSize() : 0));

    Milestone milestone = createMilestone(beta, "set", "permit", YEAR);

    assertThat(sentBytes.get()).isLessThan(FILE_BYTES / 20);
    assertThat(milestone.byteCount()).isEqualTo(FILE_BYTES);
    alpha.getDisk().deleteFile("unkept");
    deleteAndCollect();
    assertThat(listVersions(alpha, "set")).isEmpty();
    assertThat(sumShareBytes()).isBetween(FILE_BYTES * 10L / 3, FILE_BYTES * 11L / 3);
    assertReadableFromThreeHolders();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesTheLossOfSevenDisksOrIndexesTwice(boolean keepsVolumes) throws IOException {
    saveAndCollect(YEAR);
    List<SimulatedServer> holders = listHolders();

    for (List<SimulatedServer> wiped : List.of(holders.subList(0, 7), holders.subList(3, 10))) {
      wiped.stream()
          .map(SimulatedServer::getNode)
          .forEach(keepsVolumes ? SimulatedNode::wipeStores : SimulatedNode::wipeDisks);
      cluster.startServers();
      runFor(COLLECTION_SECONDS);
    }

    assertReadableFromThreeHolders();
  }

  @Test
  void substitutePinsTheShareOfAHolderThatIsDown() throws IOException {
    saveFile();
    listHolders().getFirst().getNode().crashNode();

    createMilestone(alpha, "set", "permit", YEAR);

    assertReadableFromThreeHolders();
  }

  @Test
  void isNotListedIfItsContentIsCollectedBeforeItIsPinned() throws IOException {
    saveFile();
    AtomicBoolean isPaused = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((sender, _, _, message) -> {
          if (sender.equals(beta.getNode())
              && isMilestoneUpload(((Frame) message).getRequest())
              && !isPaused.getAndSet(true)) {
            beta.getNode()
                .setWorkDelay(DelayRange.of(Duration.ofSeconds(4), Duration.ofSeconds(5)));
          }
        });
    CompletableFuture<Milestone> creation = startCreation(beta, "set", "permit", YEAR);
    waitUntil(isPaused::get);

    deleteAndCollect();

    assertThatThrownBy(() -> beta.awaitResult(() -> creation))
        .hasMessageContaining("fewer than 3 shares");
    assertThat(listMilestones(alpha)).isEmpty();
  }

  @Test
  void verifyReportsALostShareUntilASubstituteHasIt() throws IOException {
    startGrid(
        1, SERVER_COUNT, RETENTION, ServerConfig.DEFAULT.withRepairAfter(Duration.ofSeconds(30)));
    saveAndCollect(YEAR);

    listHolders().getLast().getNode().wipeDisks();

    assertThat(verifyGrid().problems()).singleElement().asString().contains("in milestone");
    runFor(60);
    assertThat(verifyGrid().problems()).isEmpty();
    assertReadableFromThreeHolders();
  }

  @Test
  void serverIsDrainedOnlyOnceASubstituteHasItsShare() throws IOException {
    saveAndCollect(YEAR);
    List<SimulatedServer> holders = listHolders();
    List<SimulatedServer> others =
        cluster.getServers().stream().filter(server -> !holders.contains(server)).toList();
    int number = cluster.getServers().indexOf(holders.getLast());
    others.forEach(server ->
        server.getDisk().setUsableBytes(ServerConfig.DEFAULT.reservedBytes() + FILE_BYTES / 10));

    changeMembership(edit -> edit.setServerDraining(number, true));
    runFor(10);

    assertThat(readGridStatus().servers().get(number).state()).isEqualTo(GridStatus.State.DRAINING);
    others.forEach(server -> server.getDisk().setUsableBytes(1L << 40));
    runFor(COLLECTION_SECONDS);
    assertThat(readGridStatus().servers().get(number).state()).isEqualTo(GridStatus.State.DRAINED);
    holders.getLast().getNode().wipeDisks();
    assertReadableFromThreeHolders();
  }

  @Test
  void rebalancingMovesItsContent() throws IOException {
    startGrid(1, 10, RETENTION, ServerConfig.DEFAULT);
    alpha.getDisk().writeFile("set/model", createRandomBytes(2 * FILE_BYTES, 2));
    saveAndCollect(YEAR);
    List<SimulatedServer> formerHolders = listHolders();
    formerHolders.forEach(server ->
        server.getDisk().setUsableBytes(ServerConfig.DEFAULT.reservedBytes() + 2 * FILE_BYTES));

    for (int count = 0; count < 10; count++) {
      cluster.addServer(alpha).startProcess();
    }
    runFor(120);

    assertThat(listHolders()).hasSize(10).doesNotContainAnyElementsOf(formerHolders);
    formerHolders.forEach(server -> server.getNode().wipeDisks());
    assertThat(readMilestone(gamma, "set", "permit")).hasSize(2).containsAllEntriesOf(EXPECTED);
  }

  @Test
  void expiryFreesItsContentAlsoOnServersThatWereWiped() throws IOException {
    saveAndCollect(Duration.ofSeconds(200));
    wipeServersSequentially();
    assertThat(listMilestones(beta)).hasSize(1);

    runFor(150);

    assertFreed();
  }

  @Test
  void oneRightClockKeepsIt() throws IOException {
    beta.getNode().shiftWallClock(YEAR.negated());
    saveAndCollect(Duration.ofSeconds(400));

    shiftClocks(cluster.getServers().subList(1, SERVER_COUNT), YEAR);
    runFor(150);

    assertReadableFromThreeHolders();
  }

  @Test
  void survivesAJumpOfAllClocksThatIsCorrectedWithinTheGracePeriod() throws IOException {
    saveAndCollect(YEAR);

    for (int yearCount : List.of(2, -2)) {
      shiftClocks(cluster.getServers(), YEAR.multipliedBy(yearCount));
      runFor(150);
    }

    assertReadableFromThreeHolders();
  }

  @Test
  void releaseNeedsADayOnMostServers() throws IOException {
    saveAndCollect(YEAR);
    setRelease(1);

    shiftClocks(cluster.getServers(), Duration.ofHours(23));
    shiftClocks(cluster.getServers().subList(0, SERVER_COUNT / 2), Duration.ofHours(1));
    runFor(COLLECTION_SECONDS);

    assertThat(listHolders()).hasSize(10);
    assertThat(listMilestones(beta)).extracting(Milestone::releaseMillis).containsExactly(1L);
    shiftClocks(List.of(cluster.getServers().getLast()), Duration.ofHours(1));
    runFor(COLLECTION_SECONDS);
    assertFreed();
  }

  @Test
  void serversThatMissedTheCancellationOfAReleaseKeepIt() throws IOException {
    saveAndCollect(YEAR);
    setRelease(1);
    List<SimulatedServer> absent = cluster.getServers().subList(5, SERVER_COUNT);
    absent.forEach(server -> server.getNode().crashNode());

    setRelease(0);
    cluster.getServers().forEach(server -> server.getNode().shiftWallClock(Duration.ofDays(2)));
    cluster.startServers();
    runFor(COLLECTION_SECONDS);

    assertReadableFromThreeHolders();
  }

  @Test
  void archiveOutlastsAPurgeAndTheLossOfAllIndexes() throws IOException {
    alpha.getDisk().writeFile("set/plan", createRandomBytes(FILE_BYTES, 2));
    cluster.awaitSynced();
    saveFile();
    archiveFolder("permit", _ -> true);

    changeMembership(edit -> edit.purgeFolder(getFolderId()));
    runFor(10);
    cluster.getServers().forEach(server -> server.getNode().wipeStores());
    cluster.startServers();
    runFor(COLLECTION_SECONDS);

    assertThatThrownBy(() -> createMilestone(alpha, "", "later", YEAR))
        .hasMessageContaining("is archived");
    assertThat(sumShareBytes()).isLessThan(FILE_BYTES * 11L / 3);
    assertReadableFromThreeHolders();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupRestoresItWithoutAServer(boolean isArchived) throws IOException {
    saveAndCollect(YEAR);
    if (isArchived) {
      archiveFolder("archive", _ -> true);
    }

    assertThat(runBackup().addedByteCount()).isGreaterThan(FILE_BYTES);
    assertThat(runBackup()).isEqualTo(new BackupWriter.Report(0, List.of(), List.of()));

    cluster.getServers().forEach(server -> server.getNode().wipeDisks());
    HistoryApi.Output output =
        new HistoryApi.Output(gamma.getNode().getFileSystem(OUTPUT_DISK), "set");
    gamma.awaitResult(() ->
        BackupRestore.startRestore(
                gamma.getEnvironment(),
                loadBackup(),
                "set",
                new HistoryApi.MilestoneName("permit"),
                output)
            .awaitCompletion());
    assertThat(gamma.getNode().getDisk(OUTPUT_DISK).readFile("set/plan")).isEqualTo(CONTENT);
  }

  @Test
  void failedRepairHidesNoDamageOfItsBackup() throws IOException {
    saveAndCollect(YEAR);
    runBackup();
    SimulatedDisk disk = gamma.getNode().getDisk("backup");
    String volume = getFolderId() + "/00000000.volume";
    byte[] bytes = disk.readFile(volume);
    bytes[FILE_BYTES / 2] ^= 1;
    disk.writeFile(volume, bytes);
    List<SimulatedServer> holders = listHolders().subList(0, 8);
    holders.forEach(server -> server.getNode().crashNode());
    assertThat(runBackup(/* isRepair= */ true).problems()).isNotEmpty();
    cluster.startServers();
    setRelease(1);
    shiftClocks(cluster.getServers(), Duration.ofDays(1));
    runFor(COLLECTION_SECONDS);
    runBackup(/* isRepair= */ true);

    BackupVerifier.Report report =
        gamma.awaitResult(() ->
            new BackupVerifier(gamma.getEnvironment().scheduler(), loadBackup())
                .verifyBackup(_ -> {}));

    assertThat(report.problems()).as("%s", report).anyMatch(problem -> problem.contains("plan"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partialRunSupersedesAnArchiveOnlyIfTheFolderWasReopened(boolean isChanged)
      throws IOException {
    saveFile();
    runBackup();
    archiveFolder("archive", _ -> true);
    runBackup();
    assertThat(new BackupMilestones(loadBackup()).precedesPartialRun(Long.MAX_VALUE)).isFalse();
    changeMembership(edit -> edit.cancelRetirement(getFolderId()));
    runFor(10);
    if (isChanged) {
      writeAndSync(alpha, "set/plan", "second");
    }
    cluster.getServers().subList(2, SERVER_COUNT).forEach(server -> server.getNode().crashNode());

    assertThat(runBackup().problems()).isNotEmpty();

    assertThat(new BackupMilestones(loadBackup()).precedesPartialRun(Long.MAX_VALUE)).isTrue();
    assertThat(new BackupMilestones(loadBackup()).lacksChangeOfPartialRun(Long.MAX_VALUE))
        .isEqualTo(isChanged);
  }

  @ParameterizedTest
  @CsvSource({
    "'', moved/note set/plan set/report",
    "set, set/plan set/report",
    "moved, moved/note"
  })
  void restoreOfAPartialRunNamesTheArchivedFilesThatItLacks(String path, String expectedPaths)
      throws IOException {
    startGrid(1, 20, SimulatedCluster.DEFAULT_RETENTION, ServerConfig.DEFAULT);
    writeFiles(alpha, Map.of("set/plan", "first", "set/edited", "first", "set/deleted", "first"));
    runBackup();
    List<SimulatedServer> lostServers = cluster.getServers().subList(0, 10);
    List<SimulatedServer> otherServers = cluster.getServers().subList(10, 20);
    otherServers.forEach(server -> server.getNode().crashNode());
    for (String savedPath : List.of("set/plan", "set/report", "moved/note")) {
      alpha.writeText(savedPath, "archived");
    }
    alpha.awaitAcknowledged();
    cluster.startServers();
    runFor(20);
    archiveFolder("archive", _ -> true);
    runBackup();
    changeMembership(edit -> edit.cancelRetirement(getFolderId()));
    runFor(10);
    lostServers.forEach(server -> server.getNode().crashNode());
    alpha.writeText("set/edited", "second");
    alpha.getDisk().deleteFile("set/deleted");
    alpha.awaitAcknowledged();
    assertThat(runBackup().problems()).isNotEmpty();

    HistoryApi.RestoreStatus status =
        gamma.awaitResult(() ->
            BackupRestore.startRestore(
                    gamma.getEnvironment(),
                    loadBackup(),
                    path,
                    new HistoryApi.Time(Long.MAX_VALUE, false, /* allowsPartialView= */ true),
                    new HistoryApi.Output(gamma.getNode().getFileSystem(OUTPUT_DISK), "output"))
                .awaitCompletion());

    assertThat(status.skipped())
        .extracting(HistoryApi.SkippedPath::path)
        .containsExactlyInAnyOrder(expectedPaths.split(" "));
    assertThat(status.skipped()).allMatch(skipped -> skipped.reason().contains("--milestone"));
  }

  @Test
  void timeBetweenTheLastCompleteRunAndTheArchiveIsAGap() throws IOException {
    saveFile();
    runBackup();
    writeAndSync(alpha, "set/plan", "second");
    runFor(1);
    long timeMillis = gamma.getEnvironment().clock().getWallMillis();
    runFor(1);
    archiveFolder("archive", _ -> true);
    runBackup();

    assertThatThrownBy(() ->
            BackupSearch.selectHistory(
                gamma.getEnvironment().scheduler(),
                loadBackup(),
                timeMillis,
                /* allowsPartialView= */ false))
        .hasMessageContaining("lacks changes before that time");
  }

  @Test
  void archiveWithoutALateSaveFailsItsVerification() throws IOException {
    saveFile();
    GridClient client = archiveFolder("archive", _ -> false);

    assertThatThrownBy(() ->
            beta.awaitResult(() ->
                new ArchiveVerifier(beta.getEnvironment().scheduler(), client, getFolderId())
                    .verifyWholeFolder()))
        .hasMessageContaining("has changes that its archive");
  }

  @Test
  void lostPagesStopNoCollection() throws IOException {
    loseMilestonePages();

    assertThat(sumShareBytes()).as("share bytes after the retention").isLessThan(FILE_BYTES / 100);
  }

  @Test
  void contentOfLostPagesSurvivesUntilThreeServersReturnWithThem() throws IOException {
    saveFile();
    runFor(COLLECTION_SECONDS);
    List<ByteString> pageShares = createMilestoneWithKnownShares("set");
    List<SimulatedServer> returning = cluster.getServers().subList(0, 3);
    List<SimulatedNode.Snapshot> images =
        returning.stream().map(server -> server.getNode().takeSnapshot()).toList();
    rebuildServersWithout(pageShares);
    alpha.getDisk().writeFile("set/plan", Arrays.copyOf(CONTENT, 2 * FILE_BYTES));
    alpha.getDisk().writeFile("set/later", createRandomBytes(4 * FILE_BYTES, 2));
    cluster.awaitSynced();
    for (SimulatedServer server : cluster.getServers()) {
      server.restartProcess();
    }
    deleteAndCollect();
    assertThat(sumShareBytes()).isBetween(FILE_BYTES * 10L / 3, FILE_BYTES * 13L / 3);

    for (int index = 0; index < returning.size(); index++) {
      returning.get(index).getNode().restoreSnapshot(images.get(index));
    }
    cluster.startServers();
    runFor(3 * COLLECTION_SECONDS);

    assertReadableFromThreeHolders();
  }

  @Test
  void lostPagesAreReportedAndTheirReleaseResumesTheCollection() throws IOException {
    Hash id = loseMilestonePages();
    assertThat(verifyGrid().problems().toString()).contains("milestone");

    changeMembership(edit -> edit.setMilestoneRelease(getFolderId(), id, 1));
    runFor(5);
    shiftClocks(cluster.getServers(), Duration.ofDays(1));
    runFor(2 * COLLECTION_SECONDS);

    assertFreed();
  }

  /** Rebuilds every server's index without the pages, and then saves and deletes a file. */
  private Hash loseMilestonePages() throws IOException {
    writeAndSync(alpha, "note", "note");
    runFor(COLLECTION_SECONDS);
    List<ByteString> pageShares = createMilestoneWithKnownShares("");
    Hash id = findMilestoneId();
    rebuildServersWithout(pageShares);
    saveFile();
    deleteAndCollect();
    return id;
  }

  /** Returns the shares of its pages. */
  private List<ByteString> createMilestoneWithKnownShares(String path) throws IOException {
    List<ByteString> shares = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .addFrameObserver((_, _, _, message) ->
            ((Frame) message)
                .getRequest()
                .getPutShares()
                .getSharesList()
                .forEach(share -> shares.add(share.getData())));
    createMilestone(beta, path, "permit", YEAR);
    runFor(10);
    return List.copyOf(shares);
  }

  private void rebuildServersWithout(List<ByteString> shares) throws IOException {
    for (SimulatedServer server : cluster.getServers()) {
      server.getNode().wipeStores();
      for (String path : server.getDisk().listRecursively().keySet()) {
        if (path.endsWith(".volume")) {
          String bytes = new String(server.getDisk().readFile(path), ISO_8859_1);
          for (ByteString share : shares) {
            bytes = bytes.replace(share.toString(ISO_8859_1), "x".repeat(share.size()));
          }
          server.getDisk().writeFile(path, bytes.getBytes(ISO_8859_1));
        }
      }
    }
    cluster.startServers();
  }

  private Hash findMilestoneId() throws IOException {
    return beta.awaitResult(() -> getMilestones(beta).getMilestones().findMilestone("", "permit"))
        .signed()
        .id();
  }

  /** Returns the administrator's client. */
  private GridClient archiveFolder(String name, Predicate<DotSet> isIncluded) throws IOException {
    changeMembership(edit -> {
      edit.addAdministrator();
      edit.archiveFolder(getFolderId(), 1);
    });
    runFor(2);
    Administrator administrator = cluster.getAdministrator();
    Identity identity = administrator.deriveIdentity();
    GridClient client =
        new GridClient(
            beta.getEnvironment(),
            beta.getNode().getNetwork(identity.getFingerprint()),
            identity,
            administrator,
            beta.getMembershipStore());
    client.setOnline(true);
    runFor(2);

    beta.awaitResult(() ->
        client
            .openMilestones(getFolderId())
            .createMilestone(name, new FileScope(""), isIncluded, (_, _) -> false, YEAR));
    return client;
  }

  private BackupCatalog loadBackup() throws IOException {
    return BackupCatalog.loadCatalog(
        gamma.getNode().getFileSystem("backup"),
        getFolderId(),
        cluster.getAdministrator().listFolders(cluster.getInitialMembership()).getFirst().keys());
  }

  private BackupWriter.Report runBackup() throws IOException {
    return runBackup(/* isRepair= */ false);
  }

  private BackupWriter.Report runBackup(boolean isRepair) throws IOException {
    BackupWriter.Settings settings =
        new BackupWriter.Settings(
            isRepair,
            BackupWriter.DEFAULT_VOLUME_BYTES,
            BackupWriter.DEFAULT_LISTED_COMMIT_COUNT,
            _ -> {});
    GridClient client =
        new GridClient(
            gamma.getEnvironment(),
            gamma.getNetwork(),
            gamma.getIdentity(),
            gamma.getMembershipStore());
    client.setOnline(true);
    return gamma.awaitResult(() ->
        new BackupWriter(gamma.getEnvironment(), client, loadBackup(), settings)
            .runBackup(SimulatedCluster.FOLDER));
  }

  private static boolean isMilestoneUpload(Request request) {
    return request.hasPutShares()
        && request.getPutShares().getSharesList().stream()
            .anyMatch(share -> {
              try {
                return !WireTypes.fromProto(share.getRange()).packId().isForReclamation();
              } catch (FormatException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private void saveFile() throws IOException {
    alpha.getDisk().writeFile("set/plan", CONTENT);
    cluster.awaitSynced();
  }

  private void deleteAndCollect() throws IOException {
    alpha.getDisk().deleteRecursively("set");
    runFor(COLLECTION_SECONDS);
  }

  private void saveAndCollect(Duration keepDuration) throws IOException {
    saveFile();
    createMilestone(beta, "set", "permit", keepDuration);
    deleteAndCollect();
  }

  private void setRelease(long timeMillis) throws IOException {
    Hash id = findMilestoneId();
    changeMembership(edit -> edit.setMilestoneRelease(getFolderId(), id, timeMillis));
    runFor(5);
  }

  /** The restart makes each server compute its deadlines again. */
  private static void shiftClocks(List<SimulatedServer> servers, Duration offset)
      throws IOException {
    for (SimulatedServer server : servers) {
      server.getNode().shiftWallClock(offset);
      server.restartProcess();
    }
  }

  private GridStatus readGridStatus() throws IOException {
    SimulatedServer host =
        cluster.getServers().stream().filter(SimulatedServer::isRunning).findFirst().orElseThrow();
    return host.awaitResult(() -> host.createInspector().readStatus());
  }

  private long sumShareBytes() throws IOException {
    return readGridStatus().servers().stream().mapToLong(GridStatus.Server::shareBytes).sum();
  }

  private List<SimulatedServer> listHolders() throws IOException {
    return readGridStatus().servers().stream()
        .filter(server -> server.shareBytes() >= FILE_BYTES / 3)
        .map(server -> cluster.getServer(server.number()))
        .toList();
  }

  private void assertFreed() throws IOException {
    assertThat(listMilestones(beta)).isEmpty();
    assertThat(sumShareBytes()).isLessThan(FILE_BYTES / 100);
  }

  private void assertReadableFromThreeHolders() throws IOException {
    List<SimulatedServer> holders = listHolders();
    assertThat(holders).hasSize(10);
    cluster.getServers().stream()
        .filter(server -> !holders.subList(7, 10).contains(server))
        .forEach(server -> server.getNode().wipeDisks());
    gamma.getNode().wipeDisks();
    gamma.startProcess();
    assertThat(readMilestone(gamma, "set", "permit")).isEqualTo(EXPECTED);
  }
}
