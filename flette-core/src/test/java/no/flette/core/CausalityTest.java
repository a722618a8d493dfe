package no.flette.core;

import static no.flette.core.Fixtures.createFile;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The properties of sealing and merging that {@link CausalityOracleTest} does not observe. */
class CausalityTest {
  private static final Item FILE = createFile("content");
  private static final ServerSet HOLDERS = new ServerSet(List.of(3, 4, 5));

  @ParameterizedTest
  @CsvSource({
    "100, 500, 500",
    "500, 500, 501",
    "900, 500, 901",
    "9223372036854775807, 500, 9223372036854775807"
  })
  void raisesRankAboveKnownSiblings(long siblingRank, long wallMillis, long expectedRank) {
    LiveRecord sibling = createLiveRecord(siblingRank);
    PathState state = new PathState(List.of(sibling), DotSet.EMPTY);
    LogRecord record = sealSave(DotSet.EMPTY, state, DotSet.of(sibling.dot()), wallMillis);
    assertThat(record.change()).isEqualTo(new Change.Save(FILE, expectedRank));
    assertThat(record.timeMillis()).isEqualTo(wallMillis);
    assertThat(record.survivors()).isEqualTo(DotSet.of(sibling.dot()));
  }

  @Test
  void omitsKnownDotsFromExtraContext() {
    PathState state = new PathState(List.of(), DotSet.ofRange(1, 1, 9));
    LogRecord record = sealSave(DotSet.EMPTY, state, DotSet.ofRange(1, 1, 6), 0);
    assertThat(record.extraContext()).isEqualTo(DotSet.ofRange(1, 7, 9));
  }

  @Test
  void replacesBaseThatKnowledgeLacks() {
    DotSet base = DotSet.ofRange(1, 4, 4);
    LogRecord record = sealSave(base, PathState.EMPTY, DotSet.EMPTY, 0);
    assertThat(record.extraContext()).isEqualTo(base);
  }

  @Test
  void buildsVersionsFromRecordAndCommit() {
    SegmentMerge merge = new SegmentMerge(createSegment(DotSet.EMPTY), DotSet.ofRange(2, 1, 3));
    assertThat(merge.getLiveRecord(0).findVersion())
        .isEqualTo(new Version(new Dot(7, 5), "writer", 10, 10, FILE, HOLDERS, Fixtures.NODE, 0));
    assertThat(merge.getLiveRecord(1)).isNull();
    assertThat(merge.getKnowledge())
        .isEqualTo(DotSet.ofRange(2, 1, 3).computeUnion(DotSet.ofRange(7, 5, 6)));
  }

  @Test
  void ignoresKnownRecord() {
    SegmentMerge merge = new SegmentMerge(createSegment(DotSet.EMPTY), DotSet.ofRange(7, 1, 6));
    assertThat(merge.applyRecord(0, PathState.EMPTY)).isSameAs(PathState.EMPTY);
  }

  @Test
  void storesNothingForDeletedPath() {
    LiveRecord deleted = createLiveRecord(0);
    DotSet knowledge = DotSet.of(deleted.dot());
    SegmentMerge merge = new SegmentMerge(createSegment(knowledge), knowledge);
    assertThat(merge.applyRecord(1, new PathState(List.of(deleted), DotSet.EMPTY)))
        .isEqualTo(PathState.EMPTY);
  }

  @Test
  void sharesMissingContextBetweenRecords() {
    SegmentMerge merge =
        new SegmentMerge(createSegment(DotSet.ofRange(1, 1, 9)), DotSet.ofRange(1, 1, 2));
    assertThat(merge.applyRecord(0, PathState.EMPTY).pending())
        .isEqualTo(DotSet.ofRange(1, 3, 9))
        .isSameAs(merge.applyRecord(1, PathState.EMPTY).pending());
  }

  private static CommittedSegment createSegment(DotSet context) {
    NodeOperation remove =
        Fixtures.createOperation(FileId.ofRandom("deleted", 1), null, DotSet.EMPTY, 10);
    List<LogRecord> records =
        List.of(
            sealSave(DotSet.EMPTY, PathState.EMPTY, context, 10),
            RecordSealer.sealOperation(new SingleHome(PathState.EMPTY, context), remove, 10));
    return new CommittedSegment(new Segment(new Dot(7, 5), context, records), "writer", HOLDERS);
  }

  private static LiveRecord createLiveRecord(long rank) {
    return Fixtures.createOperation(Fixtures.NODE, FILE, DotSet.EMPTY, rank)
        .toLiveRecord("d1")
        .mapDots(_ -> new Dot(1, 1));
  }

  private static LogRecord sealSave(
      DotSet base, PathState state, DotSet knowledge, long wallMillis) {
    return RecordSealer.sealOperation(
        new SingleHome(state, knowledge),
        Fixtures.createOperation(Fixtures.NODE, FILE, base, 0),
        wallMillis);
  }

  private record SingleHome(PathState state, DotSet knowledge) implements FolderState {
    @Override
    public DotSet getKnowledge() {
      return knowledge;
    }

    @Override
    public PathState getHomeState(String homePath) {
      return state;
    }

    @Override
    public List<NodeState> listNodes(String path) {
      return List.of();
    }
  }
}
