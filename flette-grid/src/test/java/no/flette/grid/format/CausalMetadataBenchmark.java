package no.flette.grid.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.Item;
import no.flette.core.LiveRecord;
import no.flette.core.LogRecord;
import no.flette.core.PathState;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.grid.proto.DotProto;

/**
 * Prints the encoded size of causal metadata under three schemes, and the cost of merging. All
 * vectors use DotSetProto. journal/causality.md describes the workload and has the command.
 */
final class CausalMetadataBenchmark {
  private static final int FILE_COUNT = 133_000;
  private static final int CHANGE_COUNT = 400_000;
  private static final int MAX_ACTIVE_WRITER_COUNT = 130;
  private static final int DELETE_PERCENT = 10;
  private static final int CHANGES_PER_BASE_VECTOR = 10_000;
  private static final int CHANGES_PER_CONTEXT_SAMPLE = 97;

  /** One path under all schemes. The vector counts the changes of each writer to this path. */
  private static final class PathMetadata {
    PathState state = PathState.EMPTY;
    DotSet vector = DotSet.EMPTY;
    DotSet previousVector = DotSet.EMPTY;
    Dot lastDot;
  }

  private final Random random = new Random(1);
  private final Map<Integer, PathMetadata> paths = new HashMap<>();
  private final Map<String, LongSummaryStatistics> byteCounts = new LinkedHashMap<>();
  private DotSet knowledge = DotSet.EMPTY;

  public static void main(String[] args) throws FormatException {
    for (int[] counts : new int[][] {{3, 0}, {130, 0}, {630, 0}, {630, 10_000}}) {
      System.out.printf("%n%d writers, %d closed replicas%n", counts[0], counts[1]);
      CausalMetadataBenchmark benchmark = new CausalMetadataBenchmark();
      benchmark.runWorkload(counts[0], counts[1]);
      benchmark.printSizes();
      benchmark.printImportCost();
    }
  }

  private void runWorkload(int writerCount, int closedReplicaCount) {
    long[] writerIds = random.longs(writerCount).toArray();
    List<DotSet.Interval> closedLogs = new ArrayList<>();
    for (int i = 0; i < closedReplicaCount; i++) {
      closedLogs.add(new DotSet.Interval(random.nextLong(), 1, random.nextInt(1, 1000)));
    }
    // Closed replicas affect only the sizes of contexts; merging them into each change is slow.
    DotSet closedDots = DotSet.ofIntervals(closedLogs);
    for (int file = 0; file < FILE_COUNT; file++) {
      applyChange(file, writerIds[0], Samples.createSmallFile(file));
    }
    double[] cumulativeWeights = new double[FILE_COUNT];
    Arrays.setAll(cumulativeWeights, file -> 1.0 / (file + 1));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    int activeCount = Math.min(writerCount, MAX_ACTIVE_WRITER_COUNT);
    DotSet baseVector = knowledge;
    for (int change = 0; change < CHANGE_COUNT; change++) {
      int retiredCount = (int) ((long) change * (writerCount - activeCount + 1) / CHANGE_COUNT);
      long writerId = writerIds[retiredCount + random.nextInt(activeCount)];
      double weight = random.nextDouble(cumulativeWeights[FILE_COUNT - 1]);
      int file = Math.abs(Arrays.binarySearch(cumulativeWeights, weight) + 1);
      boolean isDelete =
          !paths.get(file).state.live().isEmpty() && random.nextInt(100) < DELETE_PERCENT;
      if (change % CHANGES_PER_BASE_VECTOR == 0) {
        baseVector = knowledge;
      }
      if (change % CHANGES_PER_CONTEXT_SAMPLE == 0) {
        addSize("per segment: full context", getSize(knowledge.computeUnion(closedDots)));
        addSize(
            "per segment: context minus base vector",
            getSize(knowledge.computeDifference(baseVector)));
      }
      applyChange(file, writerId, isDelete ? null : Samples.createSmallFile(file));
      addSize("per change: version vector", getSize(paths.get(file).vector));
      addSize("per change: dotted version vector", getDottedSize(paths.get(file)));
    }
    knowledge = knowledge.computeUnion(closedDots);
  }

  private void applyChange(int file, long writerId, Item item) {
    PathMetadata path = paths.computeIfAbsent(file, _ -> new PathMetadata());
    path.previousVector = path.vector;
    path.lastDot = getNextDot(path.vector, writerId);
    path.vector = path.vector.computeUnion(DotSet.of(path.lastDot));
    DotSet base = DotSet.ofDots(path.state.live().stream().map(LiveRecord::dot).toList());
    LogRecord record = Samples.sealRecord("f" + file, item, base, path.state, knowledge, 0);
    SegmentMerge merge =
        createMerge(new Segment(getNextDot(knowledge, writerId), knowledge, List.of(record)));
    path.state = merge.applyRecord(0, path.state);
    knowledge = merge.getKnowledge();
  }

  private void printSizes() {
    for (PathMetadata path : paths.values()) {
      addSize("stored: version vector", getSize(path.vector));
      addSize("stored: dotted version vector", getDottedSize(path));
      path.state.live().forEach(version -> addSize("stored: dot", getSize(version.dot())));
    }
    addSize("stored: knowledge", getSize(knowledge));
    byteCounts.forEach((name, bytes) ->
        System.out.printf(
            "  %-40s count %6d  mean %9.1f  max %6d  total %9d%n",
            name, bytes.getCount(), bytes.getAverage(), bytes.getMax(), bytes.getSum()));
  }

  /** Prints the lowest time per record of several repetitions, for a full segment of edits. */
  private void printImportCost() throws FormatException {
    int recordCount = Segment.MAX_RECORD_COUNT;
    Segment segment = Samples.createImportSegment(new Dot(0, 1), knowledge, recordCount);
    byte[] encoded = SegmentCodec.encodeSegment(segment);
    LongSummaryStatistics encodeNanos = new LongSummaryStatistics();
    LongSummaryStatistics decodeNanos = new LongSummaryStatistics();
    LongSummaryStatistics setupNanos = new LongSummaryStatistics();
    LongSummaryStatistics applyNanos = new LongSummaryStatistics();
    PathState[] before = new PathState[recordCount];
    Arrays.setAll(before, file -> paths.get(file).state);
    PathState[] after = new PathState[recordCount];
    for (int repetition = 0; repetition < 200; repetition++) {
      long startNanos = System.nanoTime();
      encoded = SegmentCodec.encodeSegment(segment);
      long encodedNanos = System.nanoTime();
      Segment decoded = Samples.decodeSegment(encoded);
      long decodedNanos = System.nanoTime();
      SegmentMerge merge = createMerge(decoded);
      long createdNanos = System.nanoTime();
      Arrays.setAll(after, index -> merge.applyRecord(index, before[index]));
      applyNanos.accept(System.nanoTime() - createdNanos);
      setupNanos.accept(createdNanos - decodedNanos);
      decodeNanos.accept(decodedNanos - encodedNanos);
      encodeNanos.accept(encodedNanos - startNanos);
    }
    System.out.printf(
        "  per record of %d: %d bytes, encode %d ns, decode %d ns, apply %d ns; per segment: %d ns%n",
        recordCount,
        encoded.length / recordCount,
        encodeNanos.getMin() / recordCount,
        decodeNanos.getMin() / recordCount,
        applyNanos.getMin() / recordCount,
        setupNanos.getMin());
  }

  private SegmentMerge createMerge(Segment segment) {
    return new SegmentMerge(new CommittedSegment(segment, "d000", Samples.HOLDERS), knowledge);
  }

  private void addSize(String name, int byteCount) {
    byteCounts.computeIfAbsent(name, _ -> new LongSummaryStatistics()).accept(byteCount);
  }

  private static Dot getNextDot(DotSet dots, long replicaId) {
    List<DotSet.Interval> own = dots.restrictTo(replicaId).listIntervals();
    return new Dot(replicaId, own.isEmpty() ? 1 : own.getLast().last() + 1);
  }

  private static int getDottedSize(PathMetadata path) {
    return getSize(path.lastDot) + getSize(path.previousVector);
  }

  private static int getSize(DotSet dots) {
    return WireTypes.toProto(dots).getSerializedSize();
  }

  private static int getSize(Dot dot) {
    return DotProto.newBuilder()
        .setReplicaId(dot.replicaId())
        .setCounter(dot.counter())
        .build()
        .getSerializedSize();
  }
}
