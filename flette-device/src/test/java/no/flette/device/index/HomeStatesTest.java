package no.flette.device.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Content;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FileMove;
import no.flette.core.FileState;
import no.flette.core.Item;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.Permissions;
import no.flette.core.RecordSealer;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;
import no.flette.core.Version;
import no.flette.device.work.QueueBudgets;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.grid.format.PageCodec;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** Compares the index, which is keyed by shown path, with a merge that is keyed by home path. */
class HomeStatesTest {
  private static final List<String> PATHS = List.of("a", "b", "a/å", "a/æ", "b/å", "a/å/c");

  private final SimulatedNode node = new SimulatedWorld(1).addNode("device");
  private final List<CommittedSegment> log = new ArrayList<>();

  @Test
  void indexesAgreeWithTheMergeAfterMovesGapsAndCheckpoints() throws IOException {
    Random random = new Random(1);
    List<FolderIndex> indexes = new ArrayList<>(List.of(openIndex(0), openIndex(1), openIndex(2)));
    for (int step = 1; step <= 1500; step++) {
      int replica = random.nextInt(indexes.size());
      FolderIndex index = indexes.get(replica);
      switch (random.nextInt(8)) {
        case 0 -> mergeCheckpoint(indexes.get(random.nextInt(indexes.size())), index);
        case 1 -> mergeLog(index, _ -> random.nextBoolean());
        case 2 -> {
          index.close();
          indexes.set(replica, openIndex(replica));
        }
        default -> publishRecords(index, replica, sealRandomChange(index, random));
      }
      if (step % 50 == 0) {
        indexes.forEach(this::checkIndex);
      }
    }
  }

  @Test
  void reusedNameDoesNotAccumulateState() throws IOException {
    FolderIndex index = openIndex(0);
    for (int number = 0; number < 20; number++) {
      moveFile(
          index, createItem(index, "Untitled", new Item.Directory()), "Untitled", "d" + number);
    }
    assertThat(index.getHomeState("Untitled").live()).hasSize(2);
    assertThat(index.getMoves().vacatedPaths().findDirectory("Untitled"))
        .isEqualTo(index.listFiles("d19").getFirst().id());
  }

  @Test
  void targetKnowsTheLocalPathAfterSeveralMoves() throws IOException {
    FolderIndex index = openIndex(0);
    FileId id = createItem(index, "a", new Item.Directory());
    showLiveVersion(index, "a");
    moveFile(index, id, "a", "b");
    moveFile(index, id, "b", "c");
    assertThat(index.getEntry("c").placement().sourcePaths()).containsExactly("a");
    assertThat(index.getEntry("b").isEmpty()).isTrue();

    index.setLocal("a", null);
    showLiveVersion(index, "c");
    assertThat(index.getEntry("c").placement().sourcePaths()).isEmpty();
  }

  @Test
  void touchUnsettlesTheEntryUntilItIsInstalled() throws IOException {
    FolderIndex index = openIndex(0);
    createItem(index, "a", new Item.File(Content.EMPTY, 1, false));
    showLiveVersion(index, "a");
    Version shown = index.getEntry("a").getLive().getFirst();
    publishRecords(
        index, 0, new RecordSealer(index).sealTouch("a", 2, DotSet.of(shown.dot()), shown, 0));
    index.close();

    index = openIndex(0);
    assertThat(index.getEntry("a").getLive()).containsExactly(shown.withModifiedNanos(2));
    assertThat(index.getEntry("a").isSettled()).isFalse();
    showLiveVersion(index, "a");
    assertThat(index.getCount(Counter.UNSETTLED)).isZero();
  }

  private void checkIndex(FolderIndex index) {
    mergeLog(index, _ -> true);
    Map<String, PathState> states = new HashMap<>();
    DotSet knowledge = DotSet.EMPTY;
    for (CommittedSegment committed : log) {
      SegmentMerge merge = new SegmentMerge(committed, knowledge);
      List<LogRecord> records = committed.segment().records();
      for (int position = 0; position < records.size(); position++) {
        String path = records.get(position).path();
        states.put(path, merge.applyRecord(position, states.getOrDefault(path, PathState.EMPTY)));
      }
      knowledge = merge.getKnowledge();
    }
    List<FileState> files = new ArrayList<>();
    states.forEach((path, state) -> {
      assertThat(index.getHomeState(path)).isEqualTo(state);
      files.addAll(FileState.listFiles(path, state.live()));
    });
    for (String path : PATHS) {
      List<FileState> shown = files.stream().filter(file -> file.getPath().equals(path)).toList();
      assertThat(index.getEntry(path).getLive())
          .isEqualTo(FileState.listShownVersions(shown, DotSet.EMPTY));
      assertThat(index.getEntry(path).isLive())
          .isEqualTo(
              files.stream()
                  .anyMatch(file -> !file.isOrphan() && PathKeys.isWithin(file.getPath(), path)));
    }
    assertThat(Set.copyOf(index.listPaths(PathSet.ORPHANS, "", 100)))
        .isEqualTo(
            files.stream()
                .filter(FileState::isOrphan)
                .map(FileState::getPath)
                .collect(Collectors.toSet()));
    assertThat(index.getCount(Counter.PENDING)).isZero();
  }

  private static List<LogRecord> sealRandomChange(FolderIndex index, Random random) {
    RecordSealer sealer = new RecordSealer(index);
    String path = PATHS.get(random.nextInt(PATHS.size()));
    Item item = new Item.File(Content.EMPTY, random.nextInt(), false);
    List<Version> live = index.getEntry(path).getLive();
    if (live.isEmpty()) {
      return sealer.sealEdit(path, item, DotSet.EMPTY, null, 0);
    }
    Version shown = live.getFirst();
    DotSet base = DotSet.ofDots(live.stream().map(Version::dot).toList());
    String target = PATHS.get(random.nextInt(PATHS.size()));
    return switch (random.nextInt(4)) {
      case 0 -> sealer.sealEdit(path, item, base, shown, 0);
      case 1 -> sealer.sealEdit(path, null, base, shown, 0);
      case 2 -> sealer.sealTouch(path, random.nextInt(), base, shown, 0);
      default ->
          sealer
              .sealMove(
                  shown.getFileId(path), new FileMove(path, target, random.nextInt(2), base), 0)
              .stream()
              .toList();
    };
  }

  private FileId createItem(FolderIndex index, String path, Item item) {
    publishRecords(index, 0, new RecordSealer(index).sealEdit(path, item, DotSet.EMPTY, null, 0));
    return index.listFiles(path).getFirst().id();
  }

  private void moveFile(FolderIndex index, FileId id, String source, String target) {
    publishRecords(
        index,
        0,
        new RecordSealer(index)
            .sealMove(id, new FileMove(source, target, 0, DotSet.EMPTY), 0).stream().toList());
  }

  private static void showLiveVersion(FolderIndex index, String path) {
    Version version = index.getEntry(path).getLive().getFirst();
    index.setLocal(
        path,
        new LocalFile(
            null,
            DotSet.of(version.dot()),
            version,
            Snapshot.ofDirectory(Permissions.DEFAULT),
            null,
            false));
  }

  private void publishRecords(FolderIndex index, int replica, List<LogRecord> records) {
    DotSet knowledge = index.getKnowledge();
    Dot firstDot = new Dot(replica, knowledge.restrictTo(replica).countDots() + 1);
    log.add(
        new CommittedSegment(
            new Segment(firstDot, knowledge, records), "d" + replica, ServerSet.EMPTY));
    index.mergeSegment(log.getLast(), _ -> {});
  }

  private void mergeLog(FolderIndex index, Predicate<CommittedSegment> isSelected) {
    log.reversed().stream()
        .filter(committed -> !index.getKnowledge().containsDot(committed.segment().firstDot()))
        .filter(isSelected)
        .forEach(committed -> index.mergeSegment(committed, _ -> {}));
  }

  private static void mergeCheckpoint(FolderIndex source, FolderIndex target) throws IOException {
    Map<String, CheckpointEntry> entries = new TreeMap<>(PathKeys::compareInIndexOrder);
    for (Entry row : target.listEntriesAfter("", Integer.MAX_VALUE)) {
      entries.put(row.path(), new CheckpointEntry(row.path(), PathState.EMPTY));
    }
    CheckpointSource.View view = source.openView();
    while (!view.isExhausted()) {
      List<CheckpointEntry> slice = view.readSlice();
      if (!slice.isEmpty()) {
        PageCodec.decodeEntries(PageCodec.encodeEntries(slice), view.getKnowledge())
            .forEach(entry -> entries.put(entry.path(), entry));
      }
    }
    view.close();
    target.getStagedCheckpoint().startMerge(view.getKnowledge(), 0);
    entries.values().forEach(target::mergeCheckpointEntry);
    target.finishCheckpointMerge();
  }

  private FolderIndex openIndex(int replica) throws IOException {
    return new FolderIndex(
        node.getEnvironment().scheduler(),
        node.getStores().openStore("index" + replica),
        QueueBudgets.createDefault().cachedEntries());
  }
}
