package no.flette.device.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LogRecord;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;
import no.flette.device.index.merged.Catalog;
import no.flette.device.index.migration.IndexMigration;
import no.flette.device.index.rows.Counter;
import no.flette.device.index.store.Table;
import no.flette.device.work.QueueBudgets;
import no.flette.grid.checkpoint.CheckpointSource;
import no.flette.platform.store.KeyValueStore;
import no.flette.simulation.SimulatedNode;
import no.flette.simulation.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FolderIndexTest {
  private static final int PATH_COUNT = 1500;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedNode node = world.addNode("device");
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, PathState> model = new TreeMap<>(PathKeys::compareInIndexOrder);
  private DotSet modelKnowledge = DotSet.EMPTY;
  private KeyValueStore store;
  private FolderIndex index;

  @BeforeEach
  void openIndex() throws IOException {
    store = node.getStores().openStore("index");
    index =
        new FolderIndex(
            node.getEnvironment().scheduler(),
            store,
            QueueBudgets.createDefault().cachedEntries(),
            IndexMigration.createMigration(node.getEnvironment().clock()));
  }

  @Test
  void tablesHaveDistinctPrefixes() {
    assertThat(Table.values()).extracting(table -> table.getStartKey()[0]).doesNotHaveDuplicates();
  }

  @Test
  void viewShowsOneInstantWhileSegmentsAreMergedOutOfOrder() throws IOException {
    List<CommittedSegment> segments = createHistory(120);
    Collections.shuffle(segments, random);
    Iterator<CommittedSegment> remaining = segments.iterator();
    int pendingViewCount = 0;
    while (remaining.hasNext()) {
      List<CheckpointEntry> expected = listModelEntries();
      pendingViewCount += index.getCount(Counter.PENDING) > 0 ? 1 : 0;
      CheckpointSource.View view = index.openView();
      assertThat(view.getKnowledge()).isEqualTo(modelKnowledge);
      List<CheckpointEntry> actual = new ArrayList<>();
      while (!view.isExhausted()) {
        if (remaining.hasNext()) {
          mergeSegment(remaining.next());
        }
        view.readSlice().stream()
            .filter(entry -> !entry.state().equals(PathState.EMPTY) || entry.departed().isEmpty())
            .forEach(entry -> actual.add(new CheckpointEntry(entry.path(), entry.state())));
      }
      view.close();
      assertThat(actual).isEqualTo(expected);
      index.close();
      openIndex();
    }

    assertThat(pendingViewCount).isGreaterThan(10);
    assertThat(index.getCount(Counter.PENDING)).isZero();
    for (Table table :
        List.of(
            Table.PENDING_SETS,
            Table.PENDING_PATHS,
            Table.PENDING_PATH_COUNTS,
            Table.AWAITED_DOTS)) {
      assertThat(table.scanAll(store)).as("rows of %s", table).isEmpty();
    }
  }

  @Test
  void missingContextIsStoredOncePerSegment() {
    DotSet context =
        DotSet.ofDots(IntStream.range(0, 1000).mapToObj(replica -> new Dot(replica, 1)).toList());

    mergeSegment(createSegment(new Dot(-1, 1), context, IntStream.range(0, 1000)));
    index.getTransactions().commitTransaction();

    assertThat(index.getEntry(getPath(999)).home().pending()).isEqualTo(context);
    assertThat(Table.PENDING_SETS.scanAll(store).stream().mapToInt(row -> row.value().length).sum())
        .isLessThan(11 * 1000);
    assertThat(Table.ENTRIES.scanAll(store)).allMatch(row -> row.value().length < 100);
  }

  @Test
  void arrivalOfAMissingDotRewritesNoPendingSet() {
    List<Dot> gaps = IntStream.range(0, 1000).mapToObj(replica -> new Dot(replica, 1)).toList();
    DotSet context = DotSet.ofDots(gaps);
    for (int number = 0; number < 50; number++) {
      Dot dot = new Dot(-1, number + 1);
      mergeSegment(createSegment(dot, context, IntStream.of(number)));
      context = context.computeUnion(DotSet.of(dot));
    }
    index.getTransactions().commitTransaction();
    long setBytes =
        Table.PENDING_SETS.scanAll(store).stream().mapToLong(row -> row.value().length).sum();
    LongSummaryStatistics transactionBytes = new LongSummaryStatistics();
    index.getMirror().setCommitListener(changes -> transactionBytes.accept(changes.length));

    for (Dot gap : gaps) {
      mergeSegment(
          createSegment(gap, DotSet.EMPTY, IntStream.of(PATH_COUNT + (int) gap.replicaId())));
      index.getTransactions().commitTransaction();
    }

    assertThat(index.getCount(Counter.PENDING)).isZero();
    assertThat(transactionBytes.getMax()).isLessThan(setBytes / 4);
    assertThat(transactionBytes.getSum()).isLessThan(setBytes * 4);
  }

  @Test
  void viewFailsInsteadOfKeepingUnboundedPreImages() throws IOException {
    CheckpointSource.View view = index.openView();

    for (int replica = 0; replica < 13; replica++) {
      IntStream pathNumbers = IntStream.range(replica * 4096, (replica + 1) * 4096);
      mergeSegment(createSegment(new Dot(replica, 1), DotSet.EMPTY, pathNumbers));
    }

    assertThatIOException().isThrownBy(view::readSlice).withMessageContaining("paths changed");
  }

  @Test
  void closedIndexOfALargeFolderRunsNoTimer() throws IOException {
    mergeSegment(createSegment(new Dot(0, 1), DotSet.EMPTY, IntStream.range(0, 4096)));
    mergeSegment(createSegment(new Dot(1, 1), DotSet.EMPTY, IntStream.range(4096, 8192)));
    index.close();

    assertThatNoException().isThrownBy(() -> world.runFor(Catalog.REFRESH_DELAY.multipliedBy(3)));
  }

  @Test
  void catalogOfALargeFolderIsFilledWithoutAQuery() throws IOException {
    Duration timeout = Catalog.REFRESH_DELAY.multipliedBy(3);
    byte[] rootTotalKey = Table.CATALOG.getKey("t");
    mergeSegment(createSegment(new Dot(0, 1), DotSet.EMPTY, IntStream.range(0, 4096)));
    world.runFor(timeout);
    assertThat(Table.CATALOG.scanAll(store)).isEmpty();

    mergeSegment(createSegment(new Dot(1, 1), DotSet.EMPTY, IntStream.range(4096, 8192)));
    world.runFor(timeout);
    assertThat(store.getValue(rootTotalKey)).isNotNull();

    for (int round = 0; round < Catalog.MAX_REFRESH_DELAY_COUNT; round++) {
      int first = 9000 + 10 * round;
      mergeSegment(
          createSegment(new Dot(first, 1), DotSet.EMPTY, IntStream.range(first, first + 10)));
      assertThat(store.getValue(rootTotalKey)).isNull();
      world.runFor(Catalog.REFRESH_DELAY.plusSeconds(1));
    }
    assertThat(store.getValue(rootTotalKey)).isNotNull();

    mergeSegment(createSegment(new Dot(3, 1), DotSet.EMPTY, IntStream.range(8200, 8208)));
    index.close();
    node.crashNode();
    openIndex();
    assertThat(store.getValue(rootTotalKey)).isNull();
    world.runFor(timeout);
    assertThat(store.getValue(rootTotalKey)).isNotNull();
  }

  /** Each segment has seen all but possibly the last of the earlier ones. */
  private List<CommittedSegment> createHistory(int segmentCount) {
    List<CommittedSegment> segments = new ArrayList<>();
    DotSet earlier = DotSet.EMPTY;
    DotSet last = DotSet.EMPTY;
    for (int replica = 0; replica < segmentCount; replica++) {
      DotSet context = random.nextBoolean() ? earlier : earlier.computeUnion(last);
      segments.add(
          createSegment(new Dot(replica, 1), context, random.ints(200, 0, PATH_COUNT).distinct()));
      earlier = earlier.computeUnion(last);
      last = segments.getLast().segment().getDots();
    }
    return segments;
  }

  private CommittedSegment createSegment(Dot firstDot, DotSet context, IntStream pathNumbers) {
    List<LogRecord> records =
        pathNumbers
            .mapToObj(number -> {
              Change change =
                  random.nextInt(3) == 0
                      ? new Change.Remove(false)
                      : new Change.Save(new Item.Symlink("target"), 0);
              String path = getPath(number);
              Chain chain = LegacyRecords.createChain(FileId.ofRandom(path, 1), path);
              return new LogRecord(
                  chain,
                  change,
                  0,
                  true,
                  DotSet.EMPTY,
                  DotSet.EMPTY,
                  DotSet.EMPTY,
                  DotSet.EMPTY,
                  null);
            })
            .toList();
    return new CommittedSegment(new Segment(firstDot, context, records), "author", ServerSet.EMPTY);
  }

  /** The order of these directory names differs between UTF-8 and UTF-16. */
  private static String getPath(int number) {
    return List.of("", "a/", "a/b/", "a b/", "Ａ/", "📁/").get(number % 6) + number;
  }

  private void mergeSegment(CommittedSegment committed) {
    index.mergeSegment(committed, _ -> {});
    SegmentMerge merge = new SegmentMerge(committed, modelKnowledge);
    List<LogRecord> records = committed.segment().records();
    for (int position = 0; position < records.size(); position++) {
      String path = records.get(position).getHomePath();
      model.put(path, merge.applyRecord(position, model.getOrDefault(path, PathState.EMPTY)));
    }
    modelKnowledge = merge.getKnowledge();
  }

  private List<CheckpointEntry> listModelEntries() {
    List<CheckpointEntry> entries = new ArrayList<>();
    model.forEach((path, state) -> {
      PathState current =
          new PathState(state.live(), state.pending().computeDifference(modelKnowledge));
      if (!current.equals(PathState.EMPTY)) {
        entries.add(new CheckpointEntry(path, current));
      }
    });
    return entries;
  }
}
