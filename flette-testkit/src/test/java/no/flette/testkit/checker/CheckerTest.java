package no.flette.testkit.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import no.flette.device.DeviceApi.Conflict;
import no.flette.device.DeviceApi.ConflictVersion;
import no.flette.device.work.BlockedPath;
import no.flette.testkit.checker.Plan.Burst;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds the checker correct and incorrect histories of two devices and the reader. */
class CheckerTest {
  private static final String FIRST = "d000";
  private static final String SECOND = "d001";
  private static final String READER = "d002";
  private static final String PATH = "shared/plan.dwg";
  private static final String RENAMED_PATH = "shared/final.dwg";
  private static final String MOVED_PATH = "moved/plan.dwg";
  private static final String COPY = "shared/plan.conflict-d001-20270107-101500-3fa9c1.dwg";
  private static final String NO_SPACE = "No space left on device";
  private static final long RETENTION_MILLIS = 60_000;
  private static final List<String> SERVERS = Plan.listNames('s', 10);

  private final Map<String, List<Event>> eventsByNode = new TreeMap<>();
  private final Map<String, Map<String, String>> shownByDevice = new HashMap<>();
  private final Map<String, Integer> sizesById = new HashMap<>();
  private final List<Fault> faults = new ArrayList<>();
  private final List<Burst> bursts = new ArrayList<>();
  private String operationPath = PATH;
  private long nowMillis;

  @BeforeEach
  void writeFirstVersion() {
    SERVERS.forEach(server -> addEvent(server, new Event.NodeUp(0)));
    List.of(FIRST, SECOND, READER).forEach(device -> addEvent(device, new Event.NodeUp(0)));
    saveFile(FIRST, "v1");
    syncDevices(Map.of(PATH, "v1"), FIRST, SECOND);
  }

  @Test
  void acceptsAnEditOfASeenVersion() {
    saveFile(SECOND, "v2", "v1");

    assertThat(finishWith(Map.of(PATH, "v2"))).isEmpty();
  }

  @Test
  void acceptsAFlaggedConflict() {
    saveFile(FIRST, "v2", "v1");
    saveFile(SECOND, "v3", "v1");

    assertThat(finishWith(Map.of(PATH, "v2", COPY, "v3"), createConflict("v2", "v3"))).isEmpty();
  }

  @Test
  void rejectsAVersionThatOnlyWorkingCopiesHold() {
    finishDevices(Map.of(PATH, "v1"), List.of(), FIRST, SECOND);
    finishDevices(Map.of(), List.of(), READER);

    assertThat(listViolations()).containsExactly(Promise.P1, Promise.CONVERGENCE);
  }

  @Test
  void rejectsAFalseConflict() {
    saveFile(SECOND, "v2", "v1");

    assertThat(finishWith(Map.of(PATH, "v1", COPY, "v2"), createConflict("v1", "v2")))
        .containsExactly(Promise.P2);
  }

  @Test
  void rejectsABriefFlagOnAnIndirectAncestor() {
    saveFile(FIRST, "v2", "v1");
    saveFile(SECOND, "v3", "v2");
    addEvent(FIRST, new Event.ConflictsListed(advanceTime(), List.of(createConflict("v1", "v3"))));

    assertThat(finishWith(Map.of(PATH, "v3"))).containsExactly(Promise.P2);
  }

  @Test
  void rejectsALostConcurrentEdit() {
    saveFile(FIRST, "v2", "v1");
    saveFile(SECOND, "v3", "v1");

    assertThat(finishWith(Map.of(PATH, "v3"))).containsExactly(Promise.P3);
  }

  @ParameterizedTest
  @ValueSource(strings = {FIRST, SECOND, READER})
  void resolutionReplacesOnlyAVersionThatCanHaveArrived(String offlineDevice) {
    long offlineMillis = advanceTime();
    saveFile(FIRST, "v2", "v1");
    keepFirstVersion();
    addEvent(offlineDevice, new Event.NodeOffline(offlineMillis, advanceTime()));
    assertThat(finishWith(Map.of(PATH, "v1")))
        .isEqualTo(offlineDevice.equals(READER) ? List.of() : List.of(Promise.P3));
  }

  @Test
  void rejectsTheLossOfAVersionThatHasSurvivedAResolution() {
    saveFile(FIRST, "v2", "v1");
    keepFirstVersion();
    syncDevices(Map.of(PATH, "v1", COPY, "v2"), FIRST, SECOND);
    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.P3);
  }

  @Test
  void rejectsAConflictWithoutAFlag() {
    saveFile(FIRST, "v2", "v1");
    saveFile(SECOND, "v3", "v1");

    assertThat(finishWith(Map.of(PATH, "v2", COPY, "v3"))).containsExactly(Promise.P3);
  }

  @Test
  void rejectsADeleteOfAnUnseenVersion() {
    saveFile(FIRST, "v2", "v1");
    runOperation(SECOND, OperationKind.DELETE, "delete", "v1");

    assertThat(finishWith(Map.of())).containsExactly(Promise.P4);
  }

  @Test
  void rejectsATemporaryResurrection() {
    runOperation(SECOND, OperationKind.DELETE, "delete", "v1");
    syncDevices(Map.of(), FIRST, SECOND);
    scanFiles(FIRST, Map.of(PATH, "v1"));

    assertThat(finishWith(Map.of())).containsExactly(Promise.P4);
  }

  @Test
  void acceptsASurvivorOnlyIfItsDeletedCopyWasADuplicate() {
    deleteCopyOfFirstVersion();
    scanFiles(SECOND, Map.of(PATH, "v1"));

    assertThat(finishWith(Map.of(PATH, "v1"))).isEmpty();
  }

  @Test
  void rejectsADeletedCopyThatReturnsUnderThePath() {
    scanFiles(SECOND, Map.of(COPY, "v1"));
    deleteCopyOfFirstVersion();
    scanFiles(SECOND, Map.of());

    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.P4);
  }

  @Test
  void rejectsADeletedCopyThatReturnsAfterItsDuplicateIsGone() {
    scanFiles(SECOND, Map.of(PATH, "v1", COPY, "v1"));
    deleteCopyOfFirstVersion();
    scanFiles(SECOND, Map.of());

    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.P4);
  }

  @Test
  void rejectsALateVersion() {
    saveFile(SECOND, "v2", "v1");
    nowMillis += 61_000;

    assertThat(finishWith(Map.of(PATH, "v2"))).containsExactly(Promise.P5);
  }

  @Test
  void excusesADelayOnlyIfMoreThanSevenServersAreCutOff() {
    saveFile(SECOND, "v2", "v1");
    scanFiles(SECOND, Map.of(PATH, "v2"));
    long startMillis = nowMillis;
    nowMillis += 61_000;
    faults.add(
        new Fault(
            Fault.Kind.PARTITION, startMillis, nowMillis, List.of(FIRST), SERVERS.subList(0, 7)));
    assertThat(finishWith(Map.of(PATH, "v2"))).containsExactly(Promise.P5);

    addEvent(SERVERS.getLast(), new Event.NodeDown(startMillis, Fault.Kind.KILL));
    addEvent(SERVERS.getLast(), new Event.NodeUp(nowMillis));
    assertThat(listViolations()).isEmpty();
  }

  @Test
  void rejectsADroppedOfflineSave() {
    addEvent(SECOND, new Event.NodeDown(advanceTime(), Fault.Kind.PAUSE));
    saveFile(SECOND, "v2", "v1");
    addEvent(SECOND, new Event.NodeUp(advanceTime()));

    assertThat(finishWith(Map.of())).containsExactly(Promise.P6);
  }

  @Test
  void excusesALateAcknowledgementOnlyWithoutTenServers() {
    finishWith(Map.of(PATH, "v1"));
    addEvent(SECOND, new Event.Acknowledged(nowMillis, nowMillis + 61_000));
    assertThat(listViolations()).containsExactly(Promise.P6);
    addEvent(SERVERS.getLast(), new Event.NodeDown(nowMillis, Fault.Kind.FULL_DISK));
    assertThat(listViolations()).isEmpty();
  }

  @Test
  void rejectsATornFile() {
    byte[] bytes = Contents.generateBytes("v1", 5000);
    assertThat(Contents.identifyBytes(bytes)).isEqualTo("v1");
    Arrays.fill(bytes, 4096, bytes.length, (byte) 0);
    scanFiles(SECOND, Map.of(PATH, Contents.identifyBytes(bytes)));

    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.INTEGRITY);
  }

  @Test
  void rejectsAnEmptyFile() {
    scanFiles(SECOND, Map.of(PATH, Contents.identifyBytes(new byte[0])));

    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.INTEGRITY);
  }

  @Test
  void acceptsAConflictAfterALostIndex() {
    addEvent(SECOND, new Event.NodeDown(advanceTime(), Fault.Kind.WIPE));
    addEvent(SECOND, new Event.NodeUp(advanceTime()));
    saveFile(SECOND, "v2", "v1");

    assertThat(finishWith(Map.of(PATH, "v1", COPY, "v2"), createConflict("v1", "v2"))).isEmpty();
  }

  @Test
  void rejectsALateBurst() {
    bursts.add(new Burst("burst-0", FIRST, nowMillis, 10, "burst-0", 0));
    addEvent(FIRST, new Event.BurstWritten(advanceTime(), "burst-0"));
    addEvent(FIRST, new Event.Acknowledged(advanceTime(), advanceTime()));
    nowMillis += 61_000;
    addEvent(SECOND, new Event.BurstShown(nowMillis, "burst-0"));

    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.P5);
  }

  @Test
  void rejectsACrashAndAnUnfinishedDevice() {
    addEvent(SECOND, new Event.NodeCrashed(advanceTime(), "exited with code 1"));
    finishDevices(Map.of(PATH, "v1"), List.of(), FIRST, READER);

    assertThat(listViolations()).containsExactly(Promise.CONVERGENCE, Promise.STABILITY);
  }

  @Test
  void requiresAReplacedVersionInTheHistoryUntilItExpires() {
    saveFile(SECOND, "v2", "v1");
    finishWith(Map.of(PATH, "v2"));
    long startMillis = nowMillis;

    listHistory(startMillis, "v1", "v2");
    listHistory(startMillis + RETENTION_MILLIS);
    assertThat(listViolations()).isEmpty();

    listHistory(startMillis, "v2");
    assertThat(listViolations()).containsExactly(Promise.RETENTION);
  }

  @Test
  void rejectsARestoreOfAnotherVersion() {
    saveFile(SECOND, "v2", "v1");
    restoreFirstVersion("v1", "");
    assertThat(finishWith(Map.of(PATH, "v2"))).isEmpty();

    restoreFirstVersion("v2", "");
    assertThat(listViolations()).containsExactly(Promise.RETENTION);
  }

  @Test
  void excusesAFailedRestoreOnlyWhileOffline() {
    addEvent(FIRST, new Event.NodeDown(advanceTime(), Fault.Kind.PAUSE));
    restoreFirstVersion("", "no server answered");
    addEvent(FIRST, new Event.NodeUp(advanceTime()));
    assertThat(finishWith(Map.of(PATH, "v1"))).isEmpty();

    restoreFirstVersion("", "no server answered");
    assertThat(listViolations()).containsExactly(Promise.RETENTION);
  }

  @ParameterizedTest
  @ValueSource(strings = {SECOND, "s000"})
  void rejectsAnExitOnAFullDisk(String node) {
    addEvent(node, new Event.NodeDown(advanceTime(), Fault.Kind.FULL_DISK));
    addEvent(node, new Event.NodeCrashed(advanceTime(), "exited with code 1"));
    addEvent(node, new Event.NodeUp(advanceTime()));

    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.STABILITY);
  }

  @ParameterizedTest
  @CsvSource({
    "shared/plan.dwg, No space left on device, 1, true",
    "shared/other.dwg, No space left on device, 2, true",
    "shared/other.dwg, No space left on device, 1, false",
    "shared/plan.dwg, Permission denied, 1, false"
  })
  void excusesOnlyPathsThatAFullDiskBlocks(
      String path, String reason, long blockedCount, boolean isExcused) {
    addEvent(FIRST, new Event.NodeDown(advanceTime(), Fault.Kind.FULL_DISK));
    syncWithBlockedPath(new BlockedPath(path, reason, BlockedPath.Kind.NOTICE), blockedCount);
    addEvent(FIRST, new Event.NodeUp(advanceTime()));

    assertThat(finishWith(Map.of(PATH, "v2")))
        .isEqualTo(isExcused ? List.of() : List.of(Promise.P2));
  }

  @Test
  void rejectsAPathThatIsBlockedAMinuteAfterTheDiskHasSpace() {
    addEvent(FIRST, new Event.NodeDown(advanceTime(), Fault.Kind.FULL_DISK));
    addEvent(FIRST, new Event.NodeUp(advanceTime()));
    nowMillis += 61_000;
    syncWithBlockedPath(new BlockedPath(PATH, NO_SPACE, BlockedPath.Kind.NOTICE), 1);

    assertThat(finishWith(Map.of(PATH, "v2"))).containsExactly(Promise.P2);
  }

  @Test
  void rejectsALateVersionWhileServersAreFull() {
    saveFile(SECOND, "v2", "v1");
    SERVERS.forEach(
        server -> addEvent(server, new Event.NodeDown(nowMillis, Fault.Kind.FULL_DISK)));
    nowMillis += 61_000;
    SERVERS.forEach(server -> addEvent(server, new Event.NodeUp(nowMillis)));

    assertThat(finishWith(Map.of(PATH, "v2"))).containsExactly(Promise.P5);
  }

  @Test
  void rejectsAnUnfinishedRepair() {
    addEvent(READER, new Event.GridVerified(advanceTime(), false, "9 of 10 shares"));

    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.REPAIR);
  }

  @Test
  void tracesAPathWithItsCopiesAndTheFaults() {
    addEvent(SECOND, new Event.NodeDown(advanceTime(), Fault.Kind.PAUSE));
    scanFiles(SECOND, Map.of(COPY, "v1", "shared/other.dwg", "v0"));

    assertThat(String.join("\n", PathTrace.formatTrace(createPlan(), eventsByNode, PATH)))
        .containsSubsequence("d000 SAVE_BY_SWAP v1", "d001 shows " + PATH, "PAUSE", COPY)
        .doesNotContain("other.dwg");
  }

  @Test
  void acceptsAnEditThatFollowsARename() {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    saveFile(SECOND, "v2", "v1");

    assertThat(finishWith(Map.of(RENAMED_PATH, "v2"))).isEmpty();
  }

  @Test
  void rejectsAnEditThatStaysAtTheOldName() {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    saveFile(SECOND, "v2", "v1");

    assertThat(finishWith(Map.of(PATH, "v2", RENAMED_PATH, "v1"))).containsExactly(Promise.P2);
  }

  @Test
  void rejectsADeletedFileInARenamedDirectory() {
    renamePath(FIRST, OperationKind.RENAME_DIRECTORY, "shared", "final");
    runOperation(SECOND, OperationKind.DELETE, "delete", "v1");

    assertThat(finishWith(Map.of("final/plan.dwg", "v1"))).containsExactly(Promise.P4);
  }

  @Test
  void rejectsARenameThatDropsAConcurrentEdit() {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    saveFile(SECOND, "v2", "v1");

    assertThat(finishWith(Map.of(RENAMED_PATH, "v1"))).containsExactly(Promise.P1, Promise.P2);
  }

  @Test
  void rejectsAVersionAtAPathToWhichNoRenameLeads() {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);

    assertThat(finishWith(Map.of("shared/other.dwg", "v1"))).contains(Promise.INTEGRITY);
  }

  @Test
  void rejectsADeleteThatFollowsTheRenameOfItsFile() {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    runOperation(SECOND, OperationKind.DELETE, "delete", "v1");

    assertThat(finishWith(Map.of())).containsExactly(Promise.P1);
  }

  @Test
  void acceptsADeleteThatFollowsTheRenameOfItsDirectory() {
    renamePath(FIRST, OperationKind.RENAME_DIRECTORY, "shared", "final");
    runOperation(SECOND, OperationKind.DELETE, "delete", "v1");

    assertThat(finishWith(Map.of())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresOneNameAfterTwoRenames(boolean isShown) {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    renamePath(SECOND, OperationKind.RENAME, PATH, "shared/issued.dwg");

    assertThat(finishWith(isShown ? Map.of(RENAMED_PATH, "v1") : Map.of()))
        .isEqualTo(isShown ? List.of() : List.of(Promise.P1, Promise.P4));
  }

  @Test
  void rejectsARenamedFileThatIsBrieflyUnderNeitherName() {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    scanFiles(SECOND, Map.of());
    scanFiles(SECOND, Map.of());
    assertThat(finishWith(Map.of(RENAMED_PATH, "v1"))).containsExactly(Promise.P4);
  }

  @Test
  void acceptsAnEditThatFollowsTheWinnerOfTwoRenames() {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    renamePath(SECOND, OperationKind.RENAME_DIRECTORY, "shared", "issued");
    operationPath = "issued/plan.dwg";
    saveFile(SECOND, "v2", "v1");
    assertThat(finishWith(Map.of(RENAMED_PATH, "v2"))).isEmpty();
    scanFiles(FIRST, Map.of(RENAMED_PATH, "v2", PATH, "v2"));
    assertThat(listViolations()).containsExactly(Promise.P4, Promise.CONVERGENCE);
  }

  @Test
  void requiresAnEditThatFollowedARenameInTheHistoryOfTheNewPath() {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    saveFile(SECOND, "v2", "v1");
    finishWith(Map.of(RENAMED_PATH, "v2"));
    operationPath = RENAMED_PATH;
    listHistory(advanceTime(), "v1", "v2");
    assertThat(listViolations()).isEmpty();
    listHistory(advanceTime(), "v1");
    assertThat(listViolations()).containsExactly(Promise.RETENTION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsARepublishedCopyOnlyIfItWasADuplicate(boolean isDuplicate) {
    Map<String, String> files = isDuplicate ? Map.of(PATH, "v1") : Map.of();
    scanFiles(SECOND, Map.of(PATH, "v1", COPY, "v1"));
    deleteCopyOfFirstVersion();
    scanFiles(SECOND, files);
    Event.Publication publication = new Event.Publication(SECOND, PATH, false, sizesById.get("v1"));
    addEvent(READER, new Event.PublicationsListed(advanceTime(), List.of(publication)));
    assertThat(finishWith(files)).isEqualTo(isDuplicate ? List.of() : List.of(Promise.USER_ACTION));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAChoiceOfACopyOnlyAfterTheDeleteOfAnotherVersion(boolean isDeleted) {
    runOperation(SECOND, OperationKind.SAVE_BY_RENAMES, "v2");
    scanFiles(SECOND, Map.of(PATH, "v2", COPY, "v1"));
    if (isDeleted) {
      runOperation(SECOND, OperationKind.DELETE, "delete", "v2");
    }
    Event.Publication publication = new Event.Publication(SECOND, PATH, false, sizesById.get("v1"));
    addEvent(READER, new Event.PublicationsListed(advanceTime(), List.of(publication)));
    Map<String, String> files = isDeleted ? Map.of(PATH, "v1") : Map.of(PATH, "v2", COPY, "v1");
    assertThat(finishWith(files).contains(Promise.USER_ACTION)).isEqualTo(!isDeleted);
  }

  /** {@code publicationCount} includes the save itself. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void acceptsOneChoiceOfAMainFileThatMovedBeforeItsCopy(int publicationCount) {
    runOperation(SECOND, OperationKind.SAVE_BY_RENAMES, "v2");
    scanFiles(SECOND, Map.of(PATH, "v2", COPY, "v1"));
    renamePath(FIRST, OperationKind.RENAME_DIRECTORY, "shared", "final");
    scanFiles(SECOND, Map.of("final/plan.dwg", "v2", COPY, "v1"));
    deleteCopyOfFirstVersion();
    scanFiles(SECOND, Map.of("final/plan.dwg", "v2"));
    Event.Publication publication =
        new Event.Publication(SECOND, "final/plan.dwg", false, sizesById.get("v2"));
    addEvent(
        READER,
        new Event.PublicationsListed(
            advanceTime(), Collections.nCopies(publicationCount, publication)));
    assertThat(finishWith(Map.of("final/plan.dwg", "v2")))
        .isEqualTo(publicationCount == 2 ? List.of() : List.of(Promise.USER_ACTION));
  }

  @Test
  void acceptsARenamedVersionWhoseSuccessorWasDeletedAtTheOldName() {
    saveFile(SECOND, "v2", "v1");
    runOperation(SECOND, OperationKind.DELETE, "delete", "v2");
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    assertThat(finishWith(Map.of(RENAMED_PATH, "v1"))).isEmpty();
  }

  @Test
  void rejectsAnEditedAndDeletedFileInARenamedDirectory() {
    saveFile(SECOND, "v2", "v1");
    runOperation(SECOND, OperationKind.DELETE, "delete", "v2");
    renamePath(FIRST, OperationKind.RENAME_DIRECTORY, "shared", "final");
    assertThat(finishWith(Map.of("final/plan.dwg", "v1"))).containsExactly(Promise.P2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsARepublishedRename(boolean isDeleted) {
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    if (isDeleted) {
      runOperation(SECOND, OperationKind.DELETE, "delete", "v1");
    }
    Event.Publication publication =
        new Event.Publication(SECOND, RENAMED_PATH, false, sizesById.get("v1"));
    addEvent(READER, new Event.PublicationsListed(advanceTime(), List.of(publication)));
    assertThat(finishWith(Map.of(RENAMED_PATH, "v1"))).containsExactly(Promise.USER_ACTION);
  }

  @Test
  void rejectsADeletedVersionAtTheTargetOfARenameThatDidNotMoveIt() {
    runOperation(SECOND, OperationKind.SAVE_BY_RENAMES, "v2");
    runOperation(SECOND, OperationKind.DELETE_DIRECTORY, "delete", "v2");
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    syncDevices(Map.of(RENAMED_PATH, "v1", COPY.replace("plan", "final"), "v2"), FIRST);
    assertThat(finishWith(Map.of(RENAMED_PATH, "v1"))).containsExactly(Promise.P4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsTheEarlierNameOfADirectoryOnlyBeforeASync(boolean isSynced) {
    saveInRenamedDirectory();
    if (isSynced) {
      syncDevices(Map.of(PATH, "v2"), SECOND);
    } else {
      scanFiles(SECOND, Map.of(PATH, "v2"));
    }

    assertThat(finishWith(Map.of(operationPath, "v2")))
        .isEqualTo(isSynced ? List.of(Promise.P4) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsOnlyASurvivorUnderTheEarlierNameOfADeletedDirectory(boolean isSeen) {
    saveInRenamedDirectory();
    deleteDirectory("moved", isSeen ? "v2" : "v1");

    assertThat(finishWith(Map.of(PATH, "v2"))).isEqualTo(isSeen ? List.of(Promise.P4) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAKeptFileAtTheOldNameOnlyUntilItsDirectoryIsRenamed(boolean isRenameSynced) {
    deleteDirectory("shared", "v1");
    syncDevices(Map.of(), SECOND);
    renamePath(FIRST, OperationKind.RENAME_DIRECTORY, "shared", "moved");
    if (isRenameSynced) {
      syncDevices(Map.of(PATH, "v1"), SECOND);
    } else {
      scanFiles(SECOND, Map.of(PATH, "v1"));
    }

    assertThat(finishWith(Map.of(MOVED_PATH, "v1")))
        .isEqualTo(isRenameSynced ? List.of(Promise.P4) : List.of());
  }

  @Test
  void rejectsAnOverwrittenVersionBeforeAConcurrentRenameOfItsDirectory() {
    saveFile(SECOND, "v2", "v1");
    syncDevices(Map.of(PATH, "v2"), SECOND);
    renamePath(FIRST, OperationKind.RENAME_DIRECTORY, "shared", "moved");
    scanFiles(SECOND, Map.of(PATH, "v1"));

    assertThat(finishWith(Map.of(MOVED_PATH, "v2"))).containsExactly(Promise.P2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsADeletedCopyAtTheNewNameOnlyIfItsRenamerShowedIt(boolean isShown) {
    saveFile(SECOND, "v2");
    scanFiles(FIRST, isShown ? Map.of(PATH, "v1", COPY, "v2") : Map.of(PATH, "v1"));
    runOperation(SECOND, OperationKind.DELETE, "delete", "v2");
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    syncDevices(Map.of(RENAMED_PATH, "v1", COPY.replace("plan", "final"), "v2"), FIRST);
    operationPath = RENAMED_PATH;
    runOperation(FIRST, OperationKind.DELETE, "delete again", "v2");

    assertThat(finishWith(Map.of(RENAMED_PATH, "v1")))
        .isEqualTo(isShown ? List.of() : List.of(Promise.P4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAnUnseenEditFromAnotherDirectoryNameOnlyInPlaceOfADeletedVersion(boolean isDeleted) {
    operationPath = MOVED_PATH;
    runOperation(SECOND, OperationKind.CREATE, "v2");
    operationPath = PATH;
    if (isDeleted) {
      runOperation(SECOND, OperationKind.DELETE, "delete", "v1");
    }
    renamePath(FIRST, OperationKind.RENAME, PATH, RENAMED_PATH);
    addEvent(
        SECOND,
        new Event.OperationStarted(
            advanceTime(), "move", OperationKind.RENAME_DIRECTORY, "shared", "moved", 0));
    addEvent(SECOND, new Event.OperationEnded(advanceTime(), "move", List.of(), List.of()));

    assertThat(finishWith(Map.of(RENAMED_PATH, "v2")).isEmpty()).isEqualTo(isDeleted);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void acceptsAFlagOnAChosenAncestorOnlyIfItsSuccessorIsKeptAgainstADeleteToo(
      boolean isDeleted, boolean isSuccessorChosen) {
    saveFile(SECOND, "v2", "v1");
    saveFile(FIRST, "rival");
    scanFiles(FIRST, Map.of(PATH, "rival", COPY, "v1"));
    runOperation(FIRST, OperationKind.DELETE, "choice", "rival");
    if (isSuccessorChosen) {
      scanFiles(READER, Map.of(PATH, "rival", COPY, "v2"));
      runOperation(READER, OperationKind.DELETE, "second choice", "rival");
    }
    if (isDeleted) {
      runOperation(SECOND, OperationKind.DELETE, "delete", "v2");
    }
    addEvent(FIRST, new Event.ConflictsListed(advanceTime(), List.of(createConflict("v1", "v2"))));

    assertThat(listViolations().contains(Promise.P2)).isEqualTo(!(isDeleted && isSuccessorChosen));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAChoiceOfACopyOnlyIfItWasOnTheDiskAtTheDelete(boolean isShown) {
    saveFile(SECOND, "v2");
    scanFiles(SECOND, isShown ? Map.of(PATH, "v2", COPY, "v1") : Map.of(PATH, "v2"));
    addEvent(
        SECOND,
        new Event.OperationStarted(advanceTime(), "delete", OperationKind.DELETE, PATH, "", 0));
    addEvent(
        SECOND,
        new Event.OperationEnded(
            advanceTime(), "delete", List.of(), List.of(new FileContent(PATH, "v2"))));
    scanFiles(SECOND, Map.of());
    scanFiles(SECOND, Map.of(COPY, "v1"));
    addEvent(SECOND, new Event.Acknowledged(advanceTime(), advanceTime()));
    Event.Publication publication = new Event.Publication(SECOND, PATH, false, sizesById.get("v1"));
    addEvent(READER, new Event.PublicationsListed(advanceTime(), List.of(publication)));

    assertThat(finishWith(Map.of(PATH, "v1")).contains(Promise.USER_ACTION)).isEqualTo(!isShown);
  }

  @Test
  void rejectsAnIgnoredFileOnAnotherDevice() {
    scanFiles(FIRST, Map.of(PATH, "v1", "secret-d000-0", ""));
    assertThat(finishWith(Map.of(PATH, "v1"))).isEmpty();

    scanFiles(SECOND, Map.of(PATH, "v1", "secret-d000-0", ""));
    assertThat(listViolations()).containsExactly(Promise.NO_LEAK);
  }

  @Test
  void rejectsATouchThatRevivesADeletedFile() {
    runOperation(FIRST, OperationKind.TOUCH, "touch");
    runOperation(SECOND, OperationKind.DELETE, "delete", "v1");

    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.P4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excusesARestoredVersionOnlyUntilTheNextSync(boolean isShownAfterSync) {
    saveFile(FIRST, "v2", "v1");
    syncDevices(Map.of(PATH, "v2"), FIRST, SECOND);
    addEvent(SECOND, new Event.NodeDown(advanceTime(), Fault.Kind.RESTORE));
    addEvent(SECOND, new Event.NodeUp(advanceTime()));
    scanFiles(SECOND, Map.of(PATH, "v1"));
    scanFiles(SECOND, Map.of(PATH, "v1"));
    syncDevices(Map.of(PATH, isShownAfterSync ? "v1" : "v2"), SECOND);

    assertThat(finishWith(Map.of(PATH, "v2")))
        .isEqualTo(isShownAfterSync ? List.of(Promise.P2, Promise.P5) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"d000, false", "d001, false", "d000, true", "d001, true"})
  void rejectsAPublicationWithoutAnOperation(String device, boolean isDelete) {
    runOperation(SECOND, OperationKind.DELETE, "delete", "v1");
    int size = sizesById.get("v1");
    List<Event.Publication> publications = new ArrayList<>();
    publications.add(new Event.Publication(FIRST, PATH, false, size));
    publications.add(new Event.Publication(SECOND, PATH, true, 0));
    addEvent(READER, new Event.PublicationsListed(advanceTime(), publications));
    assertThat(finishWith(Map.of())).isEmpty();

    publications.add(new Event.Publication(device, PATH, isDelete, size));
    assertThat(listViolations()).containsExactly(Promise.USER_ACTION);
  }

  @Test
  void rejectsStoredBytesWithoutSaves() {
    addEvent(SERVERS.getFirst(), new Event.VolumesMeasured(advanceTime(), 11 << 20));

    assertThat(finishWith(Map.of(PATH, "v1"))).containsExactly(Promise.SPACE);
  }

  /** Renames {@code PATH}, which holds the first version, or its directory. */
  private void renamePath(String device, OperationKind kind, String source, String target) {
    addEvent(device, new Event.OperationStarted(advanceTime(), target, kind, source, target, 0));
    addEvent(
        device,
        new Event.OperationEnded(
            advanceTime(),
            target,
            List.of(new FileContent(PATH.replace(source, target), "v1")),
            List.of(new FileContent(PATH, "v1"))));
    addEvent(device, new Event.Acknowledged(advanceTime(), advanceTime()));
  }

  private void saveInRenamedDirectory() {
    renamePath(FIRST, OperationKind.RENAME_DIRECTORY, "shared", "moved");
    operationPath = MOVED_PATH;
    saveFile(FIRST, "v2", "v1");
  }

  /** {@code SECOND} deletes {@code directory}, whose only file has {@code seenId}. */
  private void deleteDirectory(String directory, String seenId) {
    OperationKind kind = OperationKind.DELETE_DIRECTORY;
    List<FileContent> seen = List.of(new FileContent(PATH.replace("shared", directory), seenId));
    addEvent(SECOND, new Event.OperationStarted(advanceTime(), "delete", kind, directory, "", 0));
    addEvent(SECOND, new Event.OperationEnded(advanceTime(), "delete", List.of(), seen));
    addEvent(SECOND, new Event.Acknowledged(advanceTime(), advanceTime()));
  }

  /** Lets {@code FIRST} show a replaced version after a wait that reports {@code blocked}. */
  private void syncWithBlockedPath(BlockedPath blocked, long blockedCount) {
    saveFile(SECOND, "v2", "v1");
    addEvent(FIRST, new Event.Synced(advanceTime(), advanceTime(), List.of(blocked), blockedCount));
    scanFiles(FIRST, Map.of(PATH, "v1"));
  }

  private void listHistory(long timeMillis, String... ids) {
    List<Long> sizes = Arrays.stream(ids).map(id -> (long) sizesById.get(id)).toList();
    addEvent(FIRST, new Event.HistoryListed(timeMillis, timeMillis, operationPath, sizes));
  }

  private void restoreFirstVersion(String contentId, String error) {
    addEvent(
        FIRST,
        new Event.VersionRestored(
            advanceTime(), advanceTime(), PATH, sizesById.get("v1"), contentId, error));
  }

  private void keepFirstVersion() {
    List<FileContent> kept = List.of(new FileContent(PATH, "v1"));
    addEvent(
        SECOND,
        new Event.OperationStarted(advanceTime(), "keep", OperationKind.RESOLVE, PATH, "v1", 0));
    addEvent(SECOND, new Event.OperationEnded(advanceTime(), "keep", kept, kept));
    addEvent(SECOND, new Event.Acknowledged(advanceTime(), advanceTime()));
  }

  private void deleteCopyOfFirstVersion() {
    addEvent(
        SECOND,
        new Event.OperationStarted(
            advanceTime(), "delete", OperationKind.DELETE_CONFLICT_COPY, COPY, "", 0));
    addEvent(
        SECOND,
        new Event.OperationEnded(
            advanceTime(), "delete", List.of(), List.of(new FileContent(COPY, "v1"))));
    addEvent(SECOND, new Event.Acknowledged(advanceTime(), advanceTime()));
  }

  private void saveFile(String device, String id, String... displacedIds) {
    runOperation(device, OperationKind.SAVE_BY_SWAP, id, displacedIds);
  }

  private void runOperation(String device, OperationKind kind, String id, String... displacedIds) {
    sizesById.put(id, 100 + sizesById.size());
    addEvent(
        device,
        new Event.OperationStarted(advanceTime(), id, kind, operationPath, "", sizesById.get(id)));
    addEvent(
        device,
        new Event.OperationEnded(
            advanceTime(),
            id,
            kind.isSave() ? List.of(new FileContent(operationPath, id)) : List.of(),
            Arrays.stream(displacedIds)
                .map(seenId -> new FileContent(operationPath, seenId))
                .toList()));
    addEvent(device, new Event.Acknowledged(advanceTime(), advanceTime()));
  }

  private void syncDevices(Map<String, String> files, String... devices) {
    for (String device : devices) {
      addEvent(device, new Event.Synced(advanceTime(), advanceTime(), List.of(), 0));
      scanFiles(device, files);
      scanFiles(device, files);
    }
  }

  private void scanFiles(String device, Map<String, String> files) {
    List<String> removed = List.copyOf(shownByDevice.getOrDefault(device, Map.of()).keySet());
    addEvent(device, new Event.Scanned(advanceTime(), advanceTime(), files, removed));
    shownByDevice.put(device, files);
  }

  private void finishDevices(Map<String, String> files, List<Conflict> flags, String... devices) {
    syncDevices(files, devices);
    for (String device : devices) {
      addEvent(device, new Event.Finished(advanceTime(), flags));
    }
  }

  private List<Promise> finishWith(Map<String, String> files, Conflict... flags) {
    finishDevices(files, List.of(flags), FIRST, SECOND, READER);
    return listViolations();
  }

  private List<Promise> listViolations() {
    return Checker.checkEvents(createPlan(), eventsByNode).listViolatedPromises();
  }

  private Plan createPlan() {
    return new Plan(
        1, SERVERS.size(), 2, nowMillis, RETENTION_MILLIS, 0, List.of(), false, bursts, faults);
  }

  private Conflict createConflict(String firstDeviceId, String secondDeviceId) {
    return new Conflict(
        Plan.FOLDER_NAME,
        PATH,
        List.of(
            new ConflictVersion("1", FIRST, 0, sizesById.get(firstDeviceId), PATH),
            new ConflictVersion("2", SECOND, 0, sizesById.get(secondDeviceId), COPY)));
  }

  private void addEvent(String node, Event event) {
    eventsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(event);
  }

  private long advanceTime() {
    nowMillis += 2 * Ancestry.CLOCK_TOLERANCE_MILLIS;
    return nowMillis;
  }
}
