package no.flette.grid.format;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import no.flette.core.CommittedSegment;
import no.flette.core.Dot;
import no.flette.core.DotSet;
import no.flette.core.DotSet.Interval;
import no.flette.core.LogRecord;
import no.flette.core.Segment;
import no.flette.core.SegmentMerge;
import no.flette.core.ServerSet;

/**
 * Prints the heap of one server's vectors with 1,000 devices, and a device's time per merge. The
 * argument is the number of replicas per folder. See journal/large-vectors.md.
 */
public final class VectorBenchmark {
  private static final int FOLDER_COUNT = 15;
  private static final int CHECKPOINT_COUNT = 10;
  private static final int SUBSCRIBER_COUNT = 200;

  /** The most that the checkpoint policy leaves uncovered. */
  private static final int NEW_REPLICA_COUNT = 512;

  private static final int MERGE_COUNT = 2000;

  private static final List<LogRecord> RECORDS = List.of(Samples.createRecord("plan.dwg", null));

  private final RandomGenerator random = new SplittableRandom(1);
  private final List<DotSet> retained = new ArrayList<>();

  private VectorBenchmark() {}

  public static void main(String[] arguments) {
    int replicaCount = Integer.parseInt(arguments[0]);
    VectorBenchmark benchmark = new VectorBenchmark();
    var _ = benchmark.measureMergeMicros(replicaCount, SUBSCRIBER_COUNT);
    System.out.printf(
        "%d replicas: merge %d us with 26 writers, %d us with 200; server heap %d MiB%n",
        replicaCount,
        benchmark.measureMergeMicros(replicaCount, 26),
        benchmark.measureMergeMicros(replicaCount, SUBSCRIBER_COUNT),
        benchmark.measureServerBytes(replicaCount) >> 20);
  }

  private long measureServerBytes(int replicaCount) {
    for (int folder = 0; folder < FOLDER_COUNT; folder++) {
      List<Interval> intervals = new ArrayList<>(createIntervals(replicaCount));
      for (int checkpoint = 0; checkpoint < CHECKPOINT_COUNT; checkpoint++) {
        retained.add(DotSet.ofIntervals(intervals));
        intervals.addAll(createIntervals(NEW_REPLICA_COUNT));
      }
      for (int subscriber = 0; subscriber < SUBSCRIBER_COUNT; subscriber++) {
        retained.add(DotSet.ofIntervals(createIntervals(NEW_REPLICA_COUNT)));
      }
    }
    System.gc();
    try {
      return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    } finally {
      Reference.reachabilityFence(retained);
    }
  }

  /** Each segment's context is a base vector plus the advance of each writer. */
  private long measureMergeMicros(int replicaCount, int writerCount) {
    List<Interval> intervals = createIntervals(replicaCount);
    DotSet base = DotSet.ofIntervals(intervals);
    DotSet knowledge = DotSet.ofIntervals(intervals);
    DotSet additions = DotSet.EMPTY;
    long startNanos = System.nanoTime();
    for (int index = 0; index < MERGE_COUNT; index++) {
      Interval writer = intervals.get(index % writerCount);
      Dot dot = new Dot(writer.replicaId(), writer.last() + 1 + index / writerCount);
      FactoredSegment factored = new FactoredSegment(base, new Segment(dot, additions, RECORDS));
      if (!factored.findMissingContext(knowledge).isEmpty()) {
        throw new AssertionError("the context of " + dot + " is not in the knowledge");
      }
      knowledge =
          new SegmentMerge(
                  new CommittedSegment(factored.toSegment(), "writer", ServerSet.EMPTY), knowledge)
              .getKnowledge();
      additions = additions.computeUnion(DotSet.of(dot));
    }
    return (System.nanoTime() - startNanos) / 1000 / MERGE_COUNT;
  }

  private List<Interval> createIntervals(int count) {
    return random
        .longs(count)
        .mapToObj(id -> new Interval(id, 1, random.nextInt(1, 3000)))
        .toList();
  }
}
