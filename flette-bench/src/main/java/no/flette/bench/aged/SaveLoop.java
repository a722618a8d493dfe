package no.flette.bench.aged;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import no.flette.bench.row.Figures;
import no.flette.cli.api.Deadline;
import no.flette.testkit.process.ClusterDevice;

/**
 * Saves files on two devices, with one thread per device and folder. A thread waits until the other
 * device has the bytes, so each save is a commit of its own. Latencies count from the scheduled
 * time, so they include the delay of a thread that is behind.
 */
final class SaveLoop {
  static final double UNLIMITED_RATE = Double.POSITIVE_INFINITY;

  private static final int FILE_COUNT_PER_THREAD = 250;
  private static final int FILE_COUNT_PER_DIRECTORY = 25;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(4);

  private final Grid grid;
  private final List<ClusterDevice> writers;
  private final List<String> folders;
  private final int saveBytes;
  private final Queue<Double> latencyMillis = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  /** Something that happens during the saves. */
  interface Activity {
    void runActivity() throws IOException;
  }

  SaveLoop(Grid grid, List<ClusterDevice> writers, List<String> folders, int saveBytes) {
    this.grid = grid;
    this.writers = writers;
    this.folders = folders;
    this.saveBytes = saveBytes;
  }

  static String getPath(ClusterDevice writer, int fileIndex) {
    return "%s/part%d/plan%d.dwg"
        .formatted(writer, fileIndex / FILE_COUNT_PER_DIRECTORY, fileIndex);
  }

  void runSaves(long saveCount, double savesPerSecond) throws IOException {
    runThreads(saveCount, savesPerSecond, () -> {});
  }

  void runSavesDuring(double savesPerSecond, Activity activity) throws IOException {
    runThreads(
        Long.MAX_VALUE,
        savesPerSecond,
        () -> {
          try {
            activity.runActivity();
          } finally {
            isStopped = true;
          }
        });
  }

  int getSaveCount() {
    return latencyMillis.size();
  }

  Figures addLatencies(Figures figures, String prefix) {
    List<Double> values = List.copyOf(latencyMillis);
    return figures
        .addFigure(prefix + "_p50_ms", Figures.computePercentile(values, 50))
        .addFigure(prefix + "_p99_ms", Figures.computePercentile(values, 99));
  }

  private void runThreads(long saveCount, double savesPerSecond, Activity activity)
      throws IOException {
    int threadCount = 2 * folders.size();
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      List<Future<?>> results = new ArrayList<>();
      for (int threadIndex : IntStream.range(0, threadCount).toArray()) {
        results.add(
            executor.submit(() -> {
              for (long index = threadIndex;
                  index < saveCount && !isStopped;
                  index += threadCount) {
                long dueNanos = startNanos + (long) (index * 1e9 / savesPerSecond);
                Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
                saveFile(threadIndex % 2, folders.get(threadIndex / 2), index == threadIndex);
                latencyMillis.add((System.nanoTime() - dueNanos) / 1e6);
              }
              return true;
            }));
      }
      activity.runActivity();
      for (Future<?> result : results) {
        result.get();
      }
    } catch (ExecutionException | InterruptedException failure) {
      throw new IOException("a save failed: " + failure.getMessage(), failure);
    }
  }

  /** File indexes are log-uniform, which approximates Zipf's distribution. */
  private void saveFile(int writerIndex, String folder, boolean isFirstSave) throws IOException {
    RandomGenerator random = ThreadLocalRandom.current();
    ClusterDevice writer = writers.get(writerIndex);
    String path =
        getPath(
            writer, isFirstSave ? 0 : (int) Math.pow(FILE_COUNT_PER_THREAD, random.nextDouble()));
    byte[] content = new byte[saveBytes];
    random.nextBytes(content);
    Path file = writer.getRoot(folder).resolve(path);
    Files.createDirectories(file.getParent());
    Files.write(file, content);
    Path copy = writers.get(1 - writerIndex).getRoot(folder).resolve(path);
    Deadline deadline = new Deadline(grid.getTimeout());
    while (!Files.exists(copy) || !Arrays.equals(content, Files.readAllBytes(copy))) {
      if (deadline.getRemaining().isZero()) {
        throw new IOException(copy + " differs from " + file + " after " + grid.getTimeout());
      }
      Grid.sleepFor(POLL_INTERVAL);
    }
  }
}
