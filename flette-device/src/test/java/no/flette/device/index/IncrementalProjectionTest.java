package no.flette.device.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import no.flette.core.Capture;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CommittedSegment;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.Link;
import no.flette.core.LiveRecord;
import no.flette.core.ModeCounts;
import no.flette.core.NodeOperation;
import no.flette.core.NodeState;
import no.flette.core.PathKeys;
import no.flette.core.PathView;
import no.flette.core.RecordId;
import no.flette.core.SegmentMerge;
import no.flette.core.TreeProjection;
import no.flette.core.Version;
import no.flette.device.Versions;
import no.flette.device.index.merged.MergedState;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.rows.Entry;
import no.flette.device.index.rows.LocalFile;
import no.flette.device.index.rows.PathSet;
import no.flette.device.index.rows.Snapshot;
import no.flette.device.index.store.Table;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the entries of the index with the pure {@link TreeProjection}. */
class IncrementalProjectionTest {
  private static final int SEED_COUNT = Integer.getInteger("flette.projectionSeeds", 60);
  private static final int STEP_COUNT = 300;
  private static final int FILE_COUNT = 3 * MergedState.SLICE_ROW_COUNT;
  private static final Duration CURSOR_TIMEOUT = Duration.ofSeconds(1);
  private static final List<Table> PROJECTION_TABLES =
      List.of(
          Table.ENTRIES,
          Table.DIRECTORIES,
          Table.GUARDS,
          Table.GUARDED_DIRECTORIES,
          Table.DEPENDENTS,
          Table.PROJECTION_CURSORS,
          Table.HIDDEN_NODES,
          Table.DISPLACED_NODES,
          Table.CONFLICTS,
          Table.PENDING_SETS);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final List<CommittedSegment> log = new ArrayList<>();
  private long sequence;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void entriesEqualThePureProjectionWithQueuesGapsCheckpointsAndRestarts(int seed)
      throws IOException {
    Random random = new Random(seed);
    RandomRecords records = new RandomRecords(random);
    List<CheckedIndex> devices = List.of(openDevice(1), openDevice(2), openDevice(3));
    for (int step = 0; step < STEP_COUNT; step++) {
      CheckedIndex device = devices.get(random.nextInt(devices.size()));
      switch (random.nextInt(16)) {
        case 0 -> device.mergeCheckpoint(devices.get(random.nextInt(devices.size())), log);
        case 1 -> device.restartDevice();
        case 2 -> device.discardOperation();
        case 3, 4, 5 -> mergeLog(device, random::nextBoolean);
        case 6, 7, 8 -> sealQueue(device).forEach(records::addRecord);
        default ->
            device.enqueueOperation(
                records.drawOperation(++sequence, id -> device.getIndex().getState(id).getDots()));
      }
      verifyDevice(device);
    }
    devices.forEach(this::sealQueue);
    for (CheckedIndex device : devices) {
      mergeLog(device, () -> true);
      assertThat(device.getIndex().getCount(Counter.PENDING)).isZero();
    }
    verifyDeleteLeavesNoRows(devices.getFirst(), records.listNodes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void swapOfLargeDirectoriesIsProjectedInSlices(boolean restarts) throws IOException {
    CheckedIndex device = openDevice(1);
    List<LiveRecord> first = createDirectory(device, "A");
    List<LiveRecord> second = createDirectory(device, "B");
    createDirectory(device, "C");
    enqueueKeep(device, first.getFirst(), renameRoot(first.getFirst(), "B"), List.of());
    enqueueKeep(device, second.getFirst(), renameRoot(second.getFirst(), "A"), List.of());

    assertThat(device.getIndex().getCount(Counter.CONFLICTS)).isPositive();
    assertThat(device.getIndex().isProjecting("C/1")).isFalse();
    if (restarts) {
      device.restartDevice();
    }
    assertThat(List.of("A/1", "B/1", "A/700", "B/700")).allMatch(device.getIndex()::isProjecting);
    CompletableFuture<Void> projected = device.getIndex().awaitProjection();
    assertThat(projected).isNotDone();

    verifyDevice(device);
    assertThat(projected).isDone();
    assertThat(device.getIndex().isProjecting("A/1")).isFalse();
    assertThat(device.getIndex().getCount(Counter.CONFLICTS)).isZero();
    assertThat(device.getIndex().getEntry("A/1").getLive().getFirst().node().homePath())
        .isEqualTo("B/1");
  }

  @Test
  void pathsThatASingleMoveHasPassedAreFinal() throws IOException {
    CheckedIndex device = openDevice(1);
    FolderIndex index = device.getIndex();
    LiveRecord first = createDirectory(device, "A").getFirst();
    LiveRecord second = createDirectory(device, "B").getFirst();

    enqueueKeep(device, first, renameRoot(first, "C"), List.of());

    assertThat(List.of("A/0", "C/0", "C")).noneMatch(index::isProjecting);
    assertThat(List.of("A/99", "C/99", "A")).allMatch(index::isProjecting);
    enqueueKeep(device, second, renameRoot(second, "C"), List.of());
    assertThat(index.isProjecting("C/0")).isTrue();
    verifyDevice(device);
  }

  @Test
  void deleteOfALargeRenamedDirectoryEnablesItsKeepsInSlices() throws IOException {
    CheckedIndex renamer = openDevice(1);
    CheckedIndex deleter = openDevice(2);
    List<LiveRecord> saves = createDirectory(renamer, "D");
    mergeLog(deleter, () -> true);
    LiveRecord root = saves.getFirst();
    Chain renamed = renameRoot(root, "F");
    for (LiveRecord save : saves.subList(1, saves.size())) {
      enqueueKeep(
          renamer,
          save,
          new Chain(renamed, save.chain().link()),
          List.of(new RecordId(root.getNode(), root.dot())));
      enqueueChange(deleter, save.chain(), new Change.Remove(false), DotSet.of(save.dot()));
    }
    enqueueKeep(renamer, root, renamed, List.of());
    sealQueue(renamer);
    sealQueue(deleter);
    mergeLog(renamer, () -> true);
    assertThat(renamer.getIndex().listPaths(PathSet.HIDDEN_NODES, "", Integer.MAX_VALUE))
        .hasSize(FILE_COUNT);

    enqueueChange(deleter, root.chain(), new Change.Remove(false), DotSet.of(root.dot()));
    sealQueue(deleter);
    renamer.mergeSegment(log.getLast());
    assertThat(renamer.getIndex().getCount(Counter.FILES)).isLessThan(FILE_COUNT);
    assertThat(renamer.getIndex().isProjecting("F/700")).isTrue();
    renamer.restartDevice();

    verifyDevice(renamer);
    assertThat(renamer.getIndex().getEntry("F").childCount()).isEqualTo(FILE_COUNT);
    verifyDeleteLeavesNoRows(renamer, saves.stream().map(LiveRecord::getNode).toList());
  }

  @Test
  void localFileIsFoundAfterSeveralMoves() throws IOException {
    CheckedIndex device = openDevice(1);
    FolderIndex index = device.getIndex();
    enqueueSave(device, null, "a", Versions.createVersion(1).item());
    LiveRecord save = sealQueue(device).getFirst();
    LocalFile file =
        LocalFile.ofView(
            null,
            index.getEntry("a").view(),
            save.findVersion(),
            Snapshot.ofItem(save.findVersion().item()),
            null);
    index.setLocal("a", file);
    assertThat(index.getEntry("a").isSettled()).isTrue();
    enqueueKeep(device, save, renameRoot(save, "b"), List.of());
    index.setLocal("a", null);
    index.setLocal("b", file);
    enqueueKeep(device, save, renameRoot(save, "c"), List.of());
    enqueueKeep(device, save, renameRoot(save, "d"), List.of());

    assertThat(index.findSource(index.getEntry("d"))).isEqualTo("b");
    assertThat(index.findTarget("b")).isEqualTo("d");
    assertThat(index.getEntry("c").isEmpty()).isTrue();

    index.setLocal("b", null);
    index.setLocal("d", file);
    assertThat(index.listSourcePaths(index.getEntry("d"))).isEmpty();
    assertThat(index.listLocalPaths(save.getNode())).containsExactly("d");
    assertThat(index.getEntry("d").isSettled()).isFalse();
  }

  @Test
  void reusedNameDoesNotAccumulateState() throws IOException {
    CheckedIndex device = openDevice(1);
    FolderIndex index = device.getIndex();
    for (int number = 0; number < 20; number++) {
      String targetPath = "d" + number;
      captureAction(
          device, capture -> capture.createNode("Untitled", new Item.Directory(), PathView.EMPTY));
      installEntry(index, "Untitled");
      captureAction(
          device,
          capture ->
              capture.finishDirectoryMove(
                  capture.beginDirectoryMove("Untitled", targetPath), "Untitled"));
      index.setLocal("Untitled", null);
      installEntry(index, targetPath);
    }

    verifyDevice(device);
    assertThat(index.getHomeState("Untitled").live()).hasSize(2);
    assertThat(device.listEntries())
        .filteredOn(Entry::isLive)
        .hasSize(20)
        .allSatisfy(entry ->
            assertThat(index.getHomeState(entry.getLive().getFirst().node().homePath()).live())
                .hasSize(2));
  }

  /** Each row is at the projected path of another one, as before the install of a rotation. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 2000})
  void rotatedRowsAreNoDuplicates(int fileCount) throws IOException {
    CheckedIndex device = openDevice(1);
    FolderIndex index = device.getIndex();
    List<String> paths = IntStream.range(0, fileCount).mapToObj(Integer::toString).toList();
    paths.forEach(path -> enqueueSave(device, null, path, new Item.Symlink(path)));
    sealQueue(device);
    paths.forEach(path -> installEntry(index, path));
    List<LocalFile> rows = paths.stream().map(path -> index.getEntry(path).local()).toList();
    for (int number = 0; number < fileCount; number++) {
      index.setLocal(paths.get((number + 1) % fileCount), rows.get(number));
    }

    assertThat(RowCapture.isDuplicate(index, "1", rows.getFirst())).isFalse();
    assertThat(new RowTree(index, _ -> false).getView("1")).isEqualTo(rows.getFirst().view());
  }

  @Test
  void touchUnsettlesTheEntryUntilItIsInstalled() throws IOException {
    CheckedIndex device = openDevice(1);
    enqueueSave(device, null, "a", Versions.createVersion(1).item());
    sealQueue(device);
    installEntry(device.getIndex(), "a");
    assertThat(device.getIndex().getCount(Counter.UNSETTLED)).isZero();
    Version shown = device.getIndex().getEntry("a").getLive().getFirst();
    captureAction(device, capture -> capture.changeModifiedTime("a", DotSet.of(shown.dot()), 77));
    device.restartDevice();

    FolderIndex index = device.getIndex();
    assertThat(index.getEntry("a").getLive()).containsExactly(shown.withModifiedNanos(77));
    assertThat(index.getEntry("a").isSettled()).isFalse();
    assertThat(index.getCount(Counter.UNSETTLED)).isOne();
    installEntry(index, "a");
    assertThat(index.getCount(Counter.UNSETTLED)).isZero();
  }

  @Test
  void journalHasTheLocalFilesOfASliceWhoseChainsWereDeletedDuringTheSnapshot() throws IOException {
    CheckedIndex device = openDevice(1);
    FolderIndex index = device.getIndex();
    List<LiveRecord> saves = createDirectory(device, "D");
    Version version = index.getEntry("D/0").getLive().getFirst();
    index.setLocal(
        "D/0",
        LocalFile.ofView(
            null, index.getEntry("D/0").view(), version, Snapshot.ofItem(version.item()), null));
    Supplier<byte[]> slices = index.getMirror().openSnapshot();
    byte[] firstSlice = slices.get();
    index.setLocal("D/0", null);
    verifyDeleteLeavesNoRows(device, saves.stream().map(LiveRecord::getNode).toList());
    MirroredRows rows = new MirroredRows();
    for (byte[] slice = firstSlice; slice.length > 0; slice = slices.get()) {
      rows.applyChanges(slice);
    }

    List<Entry> entries = new ArrayList<>();
    rows.visitEntries(firstSlice, entries::add);

    assertThat(entries)
        .filteredOn(entry -> entry.local() != null)
        .extracting(entry -> entry.local().version())
        .containsExactly(version);
  }

  @Test
  void hiddenNodeExpiresOnlyWithUnchangedRecords() throws IOException {
    CheckedIndex device = openDevice(1);
    HiddenNodes hidden = device.getIndex().getHiddenNodes();
    Duration minAge = Duration.ofMillis(100);
    Chain chain = new Chain(null, Link.ofNewNode(FileId.ofRandom("a", 1), "a"));
    for (long wallMillis : List.of(0L, 100L)) {
      enqueueChange(device, chain, Change.Attribute.CHMOD, DotSet.EMPTY);
      sealQueue(device);
      assertThat(hidden.pollExpiredNodes("a", wallMillis, minAge)).isEmpty();
    }

    assertThat(hidden.pollExpiredNodes("a", 199, minAge)).isEmpty();
    assertThat(hidden.pollExpiredNodes("a", 200, minAge))
        .extracting(NodeState::id)
        .containsExactly(chain.getNode());
  }

  private void captureAction(CheckedIndex device, Consumer<Capture> action) {
    RowTree tree = RowTree.ofAllRows(device.getIndex());
    Capture capture = new Capture(tree, "d1", sequence + 1, 0, new Random(sequence)::nextLong);
    action.accept(capture);
    sequence += capture.listOperations().size();
    capture.listOperations().forEach(device::enqueueOperation);
    sealQueue(device);
  }

  private static void installEntry(FolderIndex index, String path) {
    Entry entry = index.getEntry(path);
    Version version = entry.getLive().getFirst();
    index.setLocal(
        path, LocalFile.ofView(null, entry.view(), version, Snapshot.ofItem(version.item()), null));
  }

  private void verifyDeleteLeavesNoRows(CheckedIndex device, List<FileId> nodes) {
    mergeLog(device, () -> true);
    for (FileId id : nodes) {
      Chain chain = new Chain(null, Link.ofNewNode(id, "a"));
      enqueueChange(
          device, chain, new Change.Remove(false), device.getIndex().getState(id).getDots());
    }
    sealQueue(device);
    verifyDevice(device);
    PROJECTION_TABLES.forEach(
        table -> assertThat(table.scanAll(device.getStore())).as("rows of %s", table).isEmpty());
    assertThat(Table.CHAINS.scanAll(device.getStore())).as("the last chain number").hasSize(1);
    assertThat(Counter.values()).allMatch(counter -> device.getIndex().getCount(counter) == 0);
  }

  private void verifyDevice(CheckedIndex device) {
    world.runFor(CURSOR_TIMEOUT);
    device.verifyProjection();
  }

  private void mergeLog(CheckedIndex device, BooleanSupplier isSelected) {
    for (CommittedSegment committed : log.reversed()) {
      if (!device.getIndex().getKnowledge().containsDot(committed.segment().firstDot())
          && isSelected.getAsBoolean()) {
        device.mergeSegment(committed);
        verifyDevice(device);
      }
    }
  }

  /** Returns the sealed records that can be live. */
  private List<LiveRecord> sealQueue(CheckedIndex device) {
    List<LiveRecord> records = new ArrayList<>();
    device
        .sealQueue()
        .ifPresent(committed -> {
          log.add(committed);
          SegmentMerge merge = new SegmentMerge(committed, DotSet.EMPTY);
          IntStream.range(0, committed.segment().records().size())
              .mapToObj(merge::getLiveRecord)
              .filter(Objects::nonNull)
              .forEach(records::add);
        });
    return records;
  }

  /** Returns the SAVE of the directory, and then those of its files. */
  private List<LiveRecord> createDirectory(CheckedIndex device, String name) {
    Chain directory = enqueueSave(device, null, name, new Item.Directory());
    for (int number = 0; number < FILE_COUNT; number++) {
      enqueueSave(device, directory, name + "/" + number, new Item.Symlink(name));
    }
    return sealQueue(device);
  }

  private Chain enqueueSave(CheckedIndex device, Chain parent, String path, Item item) {
    Chain chain =
        new Chain(parent, Link.ofNewNode(FileId.ofRandom(path, 1), PathKeys.getName(path)));
    enqueueChange(device, chain, new Change.Save(item, 0), DotSet.EMPTY);
    return chain;
  }

  private void enqueueKeep(
      CheckedIndex device, LiveRecord save, Chain chain, List<RecordId> guard) {
    enqueueChange(
        device,
        chain,
        new Change.Keep(save.findVersion(), List.of(), guard, DotSet.EMPTY),
        DotSet.EMPTY);
  }

  private void enqueueChange(CheckedIndex device, Chain chain, Change change, DotSet base) {
    device.enqueueOperation(
        new NodeOperation(++sequence, 0, chain, change, base, DotSet.EMPTY, null));
  }

  private Chain renameRoot(LiveRecord save, String name) {
    return new Chain(null, new Link(save.getNode(), name, 2 * sequence, 0, ModeCounts.ZERO));
  }

  private CheckedIndex openDevice(int replicaId) throws IOException {
    return new CheckedIndex(world.addNode("d" + replicaId), replicaId);
  }
}
