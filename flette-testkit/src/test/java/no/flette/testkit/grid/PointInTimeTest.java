package no.flette.testkit.grid;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import no.flette.core.Chain;
import no.flette.core.Change;
import no.flette.core.CheckpointEntry;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.FileId;
import no.flette.core.FolderState;
import no.flette.core.Hash;
import no.flette.core.Item;
import no.flette.core.LegacyRecords;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.NodeOperation;
import no.flette.core.NodeState;
import no.flette.core.PathKeys;
import no.flette.core.PathState;
import no.flette.core.RandomLogs;
import no.flette.core.RecordSealer;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;
import no.flette.core.TreeProjection;
import no.flette.core.Version;
import no.flette.grid.FolderId;
import no.flette.grid.format.FormatException;
import no.flette.grid.format.ParsedCheckpoint;
import no.flette.grid.format.SegmentCodec;
import no.flette.grid.format.SignedCheckpoint;
import no.flette.grid.history.FileScope;
import no.flette.grid.history.LogSearch;
import no.flette.grid.history.PointInTime;
import no.flette.grid.proto.Signed;
import org.junit.jupiter.api.Test;

/** Compares the two-pass computation with an ordinary merge, on random concurrent histories. */
class PointInTimeTest {
  private static final int SEGMENT_COUNT = 60;
  private static final int REPLICA_COUNT = 4;

  /** The state that a device gets by merging. */
  private static final class MergedState implements FolderState {
    final Map<String, PathState> statesByPath = new TreeMap<>();
    DotSet knowledge = DotSet.EMPTY;

    @Override
    public DotSet getKnowledge() {
      return knowledge;
    }

    @Override
    public List<NodeState> listNodes(String path) {
      return NodeState.listNodes(getHomeState(path).live(), _ -> false);
    }

    @Override
    public PathState getHomeState(String path) {
      return statesByPath.getOrDefault(path, PathState.EMPTY);
    }

    void mergeSegment(CommittedSegment committed) {
      SegmentMerge merge = new SegmentMerge(committed, knowledge);
      List<LogRecord> records = committed.segment().records();
      for (int index = 0; index < records.size(); index++) {
        String path = records.get(index).getHomePath();
        statesByPath.put(path, merge.applyRecord(index, getHomeState(path)));
      }
      knowledge = merge.getKnowledge();
    }
  }

  @Test
  void equalsTheMergeOfEarlierRecordsWithAnyOrderBasesAndPageSize() {
    for (int seed = 0; seed < 500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<CommittedSegment> log = generateLog(random);
      int time = random.nextInt(SEGMENT_COUNT);
      MergedState merged = new MergedState();
      log.subList(0, time + 1).forEach(merged::mergeSegment);
      Map<String, Set<Version>> expected = new TreeMap<>();
      merged.statesByPath.forEach((path, state) ->
          expected.put(
              path, Set.copyOf(state.live().stream().map(LiveRecord::findVersion).toList())));
      expected.values().removeIf(Set::isEmpty);

      FakeSearch search = new FakeSearch(log, random);
      for (int baseCount = 0; baseCount < seed % 3; baseCount++) {
        MergedState base = new MergedState();
        log.subList(0, random.nextInt(time + 1)).stream()
            .filter(_ -> random.nextInt(5) > 0)
            .forEach(base::mergeSegment);
        search.addBase(base, 0);
      }
      Map<String, Set<Version>> actual = new TreeMap<>();
      for (String firstPath = ""; firstPath != null; ) {
        PointInTime.Page page =
            PointInTime.readPage(
                    search, new FileScope(""), time, null, firstPath, random.nextInt(1, 6))
                .resultNow();
        page.versionsByPath().forEach((path, versions) -> actual.put(path, Set.copyOf(versions)));
        firstPath = page.nextPath();
      }

      assertThat(actual).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void equalsTheProjectionAfterRandomRenamesChoicesAndDeletes() throws FormatException {
    for (int seed = 0; seed < 100; seed++) {
      List<CommittedSegment> log = RandomLogs.generateLog(seed);
      FakeSearch search = new FakeSearch(log, new SplittableRandom(seed));
      MergedState merged = new MergedState();
      for (int time = 0; time < log.size(); time++) {
        Segment segment = log.get(time).segment();
        SegmentCodec.Parsed parsed = SegmentCodec.parseSegment(SegmentCodec.encodeSegment(segment));
        assertThat(SegmentCodec.decodeSegment(parsed, DotSet.EMPTY).toSegment()).isEqualTo(segment);
        merged.mergeSegment(log.get(time));
        if (time == seed) {
          search.addBase(merged, time);
        }
        TreeProjection tree = TreeProjection.projectStates(merged.statesByPath, merged.knowledge);
        Map<String, List<Version>> expected = new TreeMap<>();
        tree.listPaths()
            .forEach(path -> expected.put(path, tree.getView(path, DotSet.EMPTY).listVersions()));
        expected.values().removeIf(List::isEmpty);

        PointInTime.Page page =
            PointInTime.readPage(search, new FileScope(""), time, null, "", 1000).resultNow();

        assertThat(page.versionsByPath().keySet())
            .as("seed %d at %d", seed, time)
            .isEqualTo(expected.keySet());
        for (String path : expected.keySet()) {
          assertThat(page.versionsByPath().get(path))
              .as("seed %d at %d: %s", seed, time, path)
              .isEqualTo(expected.get(path));
        }
      }
    }
  }

  @Test
  void smallPagesHaveTheVersionsOfOneLargePage() {
    List<String> failures = new ArrayList<>();
    for (int seed = 0; seed < 100; seed++) {
      List<CommittedSegment> log = RandomLogs.generateLog(seed);
      FakeSearch search = new FakeSearch(log, new SplittableRandom(seed));
      for (int time = 0; time < log.size(); time += 3) {
        Set<String> expected = listVersions(search, time, 1000);
        Set<String> actual = listVersions(search, time, 2);
        if (!actual.equals(expected)) {
          failures.add("seed %d at %d: %s, expected %s".formatted(seed, time, actual, expected));
        }
      }
    }
    assertThat(failures).as("%d failures", failures.size()).isEmpty();
  }

  private static Set<String> listVersions(FakeSearch search, int time, int pageSize) {
    Set<String> lines = new TreeSet<>();
    FileScope scope = new FileScope("");
    for (String firstPath = ""; firstPath != null; ) {
      PointInTime.Page page =
          PointInTime.readPage(search, scope, time, null, firstPath, pageSize).resultNow();
      page.versionsByPath()
          .forEach((path, versions) ->
              versions.forEach(version -> lines.add(path + " " + version.dot())));
      firstPath = page.nextPath();
    }
    return lines;
  }

  @Test
  void findsExactlyTheEntriesOfASubtreeInABase() {
    List<String> paths =
        List.of("a", "a b", "a b/x", "a.txt", "a/b", "a/b/c", "a/z", "a0", "a0/x", "b", "b/a");
    MergedState state = new MergedState();
    for (int index = 0; index < paths.size(); index++) {
      LogRecord record = TestClient.createRecord(paths.get(index), new Item.Directory());
      state.mergeSegment(
          new CommittedSegment(
              new Segment(new Dot(1, index + 1), DotSet.EMPTY, List.of(record)),
              "d",
              ServerSet.EMPTY));
    }
    for (int seed = 0; seed < 20; seed++) {
      FakeSearch search = new FakeSearch(List.of(), new SplittableRandom(seed));
      search.addBase(state, 5);
      for (String root : paths) {
        PointInTime.Page page =
            PointInTime.readPage(search, new FileScope(root), 5, null, "", 100).resultNow();
        assertThat(page.versionsByPath().keySet())
            .containsExactlyElementsOf(
                paths.stream().filter(path -> PathKeys.isWithin(path, root)).toList());
        assertThat(page.problems()).isEmpty();
      }
      assertThat(
              PointInTime.readPage(search, new FileScope(""), 4, null, "", 100)
                  .resultNow()
                  .problems())
          .singleElement()
          .asString()
          .contains("expired");
    }
  }

  /** Delivers the log in random order, and splits bases into pages of random size. */
  private static final class FakeSearch implements LogSearch {
    private final List<CommittedSegment> log;
    private final SplittableRandom random;
    private final Map<ParsedCheckpoint, List<List<CheckpointEntry>>> pagesByBase =
        new LinkedHashMap<>();

    FakeSearch(List<CommittedSegment> log, SplittableRandom random) {
      this.log = new ArrayList<>(log);
      this.random = random;
    }

    void addBase(MergedState state, long timeMillis) {
      List<List<CheckpointEntry>> pages =
          state.statesByPath.entrySet().stream()
              .sorted(Map.Entry.comparingByKey(PathKeys::compareInIndexOrder))
              .map(entry -> new CheckpointEntry(entry.getKey(), entry.getValue()))
              .gather(Gatherers.windowFixed(random.nextInt(1, 5)))
              .toList();
      Hash id = new Hash(pagesByBase.size(), 0, 0, 0);
      SignedCheckpoint signed =
          new SignedCheckpoint(
              Signed.getDefaultInstance(),
              id,
              new FolderId(1),
              "d",
              timeMillis,
              id,
              0,
              ServerSet.EMPTY,
              true,
              0);
      pagesByBase.put(
          new ParsedCheckpoint(
              signed,
              state.knowledge,
              List.of(),
              Collections.nCopies(pages.size(), List.of()),
              Map.of(),
              List.of()),
          pages);
    }

    @Override
    public <T> CompletableFuture<T> runWithRetries(
        Supplier<CompletableFuture<T>> query, Predicate<T> isPartial) {
      return query.get();
    }

    @Override
    public CompletableFuture<Long> getClockOffsetMillis() {
      return CompletableFuture.completedFuture(0L);
    }

    @Override
    public CompletableFuture<List<ParsedCheckpoint>> listBases() {
      return CompletableFuture.completedFuture(List.copyOf(pagesByBase.keySet()));
    }

    @Override
    public CompletableFuture<List<CheckpointEntry>> readEntryPage(
        ParsedCheckpoint base, int pageIndex) {
      return CompletableFuture.completedFuture(pagesByBase.get(base).get(pageIndex));
    }

    @Override
    public CompletableFuture<List<String>> searchSegments(String path, Visitor visitor) {
      Collections.shuffle(log, random);
      log.stream()
          .filter(committed ->
              committed.segment().records().stream()
                  .flatMap(record -> record.listPaths().stream())
                  .anyMatch(other -> PathKeys.isWithin(other, path)))
          .filter(committed -> visitor.needsSegment(committed.segment().getDots()))
          .forEach(visitor::onSegment);
      return CompletableFuture.completedFuture(List.of());
    }
  }

  /**
   * Each writer merges a random subset of the log, and replaces a random subset of what is live.
   */
  private static List<CommittedSegment> generateLog(SplittableRandom random) {
    List<MergedState> writers = new ArrayList<>();
    while (writers.size() < REPLICA_COUNT) {
      writers.add(new MergedState());
    }
    long[] counters = new long[REPLICA_COUNT];
    List<CommittedSegment> log = new ArrayList<>();
    for (int time = 0; time < SEGMENT_COUNT; time++) {
      int replica = random.nextInt(REPLICA_COUNT);
      MergedState writer = writers.get(replica);
      log.stream().filter(_ -> random.nextInt(3) == 0).forEach(writer::mergeSegment);
      String path = "file" + random.nextInt(4);
      PathState state = writer.getHomeState(path);
      DotSet base =
          DotSet.ofDots(
              state.live().stream()
                  .map(LiveRecord::dot)
                  .filter(_ -> random.nextInt(4) > 0)
                  .toList());
      Change change =
          random.nextInt(4) == 0
              ? new Change.Remove(false)
              : new Change.Save(new Item.Symlink("target" + time), time);
      Chain chain = LegacyRecords.createChain(FileId.ofRandom(path, 1), path);
      LogRecord record =
          RecordSealer.sealOperation(
              writer, new NodeOperation(1, time, chain, change, base, base, null), time);
      Segment segment =
          new Segment(new Dot(replica, ++counters[replica]), writer.knowledge, List.of(record));
      log.add(new CommittedSegment(segment, "d" + replica, ServerSet.EMPTY));
      writer.mergeSegment(log.getLast());
    }
    return log;
  }
}
