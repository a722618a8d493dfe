package no.flette.bench.office;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import no.flette.bench.row.Figures;

/**
 * Reduces the consecutive {@code samples} of one node, whose link carries {@code linkRate} bytes a
 * second in each direction.
 */
record NodeProfile(List<NodeSample> samples, double linkRate) {
  /** Ordinary saves alone use less than this part of a link. */
  private static final double BULK_LINK_FRACTION = 0.25;

  /** Returns the end of the last interval in which the node sent in bulk, or 0. */
  double findSendEndSeconds() {
    return findEndSeconds(NodeSample::sentByteCount);
  }

  /** The same for receiving. */
  double findReceiveEndSeconds() {
    return findEndSeconds(NodeSample::receivedByteCount);
  }

  /**
   * Describes the time until {@code endSeconds}. A node can compute and transfer at once, and is
   * idle only if it does neither and waits for no disk.
   */
  Figures summarizeUntil(double endSeconds) {
    int lastIndex = (int) samples.stream().filter(s -> s.seconds() <= endSeconds).count() - 1;
    List<NodeSample> window = samples.subList(1, lastIndex + 1);
    NodeSample first = samples.getFirst();
    NodeSample last = samples.get(lastIndex);
    double idlePercent =
        IntStream.rangeClosed(1, lastIndex)
                .filter(i ->
                    samples.get(i).runnableThreadCount() + samples.get(i).diskThreadCount() == 0)
                .mapToDouble(i ->
                    100
                        * Math.max(
                            0,
                            1
                                - Math.max(
                                    getLinkFraction(NodeSample::sentByteCount, i - 1, i),
                                    getLinkFraction(NodeSample::receivedByteCount, i - 1, i))))
                .sum()
            / lastIndex;
    return new Figures()
        .addFigure(
            "used_cores",
            (last.cpuSeconds() - first.cpuSeconds()) / (last.seconds() - first.seconds()))
        .addFigure(
            "runnable_threads",
            window.stream().mapToInt(NodeSample::runnableThreadCount).average().orElse(0))
        .addFigure(
            "computing_percent",
            100.0 * window.stream().filter(s -> s.runnableThreadCount() > 0).count() / lastIndex)
        .addFigure(
            "disk_percent",
            100.0 * window.stream().filter(s -> s.diskThreadCount() > 0).count() / lastIndex)
        .addFigure(
            "sending_percent", 100 * getLinkFraction(NodeSample::sentByteCount, 0, lastIndex))
        .addFigure(
            "receiving_percent", 100 * getLinkFraction(NodeSample::receivedByteCount, 0, lastIndex))
        .addFigure("idle_percent", idlePercent);
  }

  private double findEndSeconds(ToLongFunction<NodeSample> counter) {
    return IntStream.range(1, samples.size())
        .filter(index -> getLinkFraction(counter, index - 1, index) > BULK_LINK_FRACTION)
        .mapToDouble(index -> samples.get(index).seconds())
        .max()
        .orElse(0);
  }

  private double getLinkFraction(ToLongFunction<NodeSample> counter, int startIndex, int endIndex) {
    NodeSample start = samples.get(startIndex);
    NodeSample end = samples.get(endIndex);
    return (counter.applyAsLong(end) - counter.applyAsLong(start))
        / (end.seconds() - start.seconds())
        / linkRate;
  }
}
