package no.flette.bench.workload;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import no.flette.cli.api.Deadline;
import no.flette.testkit.process.TestFiles;
import org.jspecify.annotations.Nullable;

/**
 * Saves files on all devices at Poisson-distributed times, and polls the other devices for them.
 * The load is open-loop: no save waits for an arrival, or for a write to another file.
 */
public final class SaveLoad implements Closeable {
  /** Random content of this length is unique. */
  private static final int MIN_SAVE_BYTES = 16;

  /** Counted from the last write. */
  private static final Duration OVERDUE_DELAY = Duration.ofSeconds(15);

  /** A file that exists on all devices, or on none until its first save. */
  public record Target(String folder, String path) {}

  /**
   * One save.
   *
   * @param latencyNanos from the return of close() to the bytes being read on the slowest device
   * @param writeDelayNanos from the scheduled time to the return of close()
   */
  public record Sample(
      String folder, int writer, int byteCount, long latencyNanos, long writeDelayNanos) {}

  private record Save(Target target, FileHistory.Version version, long scheduledNanos) {}

  private final class SavedFile {
    final Target target;
    final FileHistory history;
    final @Nullable FileStamp[] stampsByDevice = new FileStamp[trial.listDevices().size()];

    /** Orders the saves of this file. */
    CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

    SavedFile(Target target, byte[] initialBytes) {
      this.target = target;
      this.history = new FileHistory(initialBytes, stampsByDevice.length);
    }
  }

  private final Trial trial;
  private final SplittableRandom random;
  private final ZipfSampler<Target> sampler;
  private final double savesPerSecond;
  private final List<Integer> writers;
  private final ToIntFunction<RandomGenerator> sizeSampler;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Map<Target, SavedFile> filesByTarget = new HashMap<>();
  private final Map<Target, SavedFile> pendingFiles = new ConcurrentHashMap<>();
  private final List<CompletableFuture<Save>> saves = new ArrayList<>();
  private final AtomicInteger remainingCount = new AtomicInteger();
  private final Future<?> poller;
  private Future<?> scheduler = CompletableFuture.completedFuture(null);

  public SaveLoad(Trial trial, List<Target> targets, double savesPerSecond) {
    this(trial, targets, savesPerSecond, trial.listDevices(), TestFiles::drawFileSize);
  }

  /** Saves only on {@code writers}, with sizes from {@code sizeSampler}. */
  public SaveLoad(
      Trial trial,
      List<Target> targets,
      double savesPerSecond,
      List<Integer> writers,
      ToIntFunction<RandomGenerator> sizeSampler) {
    this.trial = trial;
    this.writers = writers;
    this.sizeSampler = sizeSampler;
    this.random = trial.getRandom().split();
    this.sampler = new ZipfSampler<>(targets, random);
    this.savesPerSecond = savesPerSecond;
    this.poller = executor.submit(this::pollFiles);
  }

  /** Starts to save in the background, until {@link #stopSaving} or {@code maxCount} saves. */
  public void startSaving(int maxCount) {
    remainingCount.set(maxCount);
    scheduler = executor.submit(this::scheduleSaves);
  }

  public void stopSaving() {
    remainingCount.set(0);
  }

  /** Waits until saving has ended and every save has arrived. Returns all samples so far. */
  public List<Sample> collectSamples() throws IOException {
    Supplier<String> description =
        () -> "the saves of " + pendingFiles.keySet().stream().limit(5).toList();
    trial.waitUntil(description, () -> poller.isDone() || areWritesDone());
    Deadline overdueDeadline = new Deadline(OVERDUE_DELAY);
    trial.waitUntil(description, () -> isDrained() || overdueDeadline.getRemaining().isZero());
    for (Target target : pendingFiles.keySet()) {
      trial.getSystem().requestScan(target.folder(), target.path());
    }
    trial.waitUntil(description, this::isDrained);
    checkNotFailed(poller);
    checkNotFailed(scheduler);
    List<Sample> samples = new ArrayList<>();
    for (CompletableFuture<Save> future : saves) {
      checkNotFailed(future);
      Save save = future.join();
      FileHistory.Version version = save.version();
      samples.add(
          new Sample(
              save.target().folder(),
              version.writer,
              version.bytes.length,
              version.arrivalNanos - version.closeNanos,
              version.closeNanos - save.scheduledNanos()));
    }
    return samples;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  public boolean areWritesDone() {
    return scheduler.isDone() && saves.stream().allMatch(Future::isDone);
  }

  private boolean isDrained() {
    return poller.isDone() || pendingFiles.isEmpty();
  }

  private static void checkNotFailed(Future<?> future) throws IOException {
    if (future.state() == Future.State.FAILED) {
      throw new IOException(future.exceptionNow().getMessage(), future.exceptionNow());
    }
  }

  private Void scheduleSaves() throws IOException, InterruptedException {
    long nextNanos = System.nanoTime();
    while (true) {
      nextNanos += (long) (random.nextExponential() * 1e9 / savesPerSecond);
      SavedFile file = getSavedFile(sampler.drawItem());
      int preferredWriter = writers.get(random.nextInt(writers.size()));
      byte[] bytes = new byte[Math.max(MIN_SAVE_BYTES, sizeSampler.applyAsInt(random))];
      random.nextBytes(bytes);
      TimeUnit.NANOSECONDS.sleep(nextNanos - System.nanoTime());
      if (remainingCount.getAndDecrement() <= 0) {
        return null;
      }
      long scheduledNanos = nextNanos;
      CompletableFuture<Save> save =
          file.lastWrite.thenComposeAsync(
              _ -> writeFile(file, bytes, preferredWriter, scheduledNanos), executor);
      file.lastWrite = save;
      saves.add(save);
    }
  }

  private SavedFile getSavedFile(Target target) throws IOException {
    SavedFile file = filesByTarget.get(target);
    if (file == null) {
      Path path = resolvePath(Trial.WRITER, target);
      file = new SavedFile(target, Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
      filesByTarget.put(target, file);
    }
    return file;
  }

  private CompletableFuture<Save> writeFile(
      SavedFile file, byte[] bytes, int preferredWriter, long scheduledNanos) {
    Target target = file.target;
    FileHistory.Version version =
        file.history.addVersion(bytes, preferredWriter, System.nanoTime());
    try {
      Files.write(resolvePath(version.writer, target), bytes);
      version.closeNanos = System.nanoTime();
      pendingFiles.put(target, file);
      trial.expectFile(version.writer, target.folder(), target.path());
      return CompletableFuture.completedFuture(new Save(target, version, scheduledNanos));
    } catch (IOException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  private Void pollFiles() throws IOException {
    while (!Thread.currentThread().isInterrupted()) {
      long startNanos = System.nanoTime();
      long readNanos = 0;
      for (SavedFile file : pendingFiles.values()) {
        for (int device = 0; device < file.stampsByDevice.length; device++) {
          if (!file.history.isCurrent(device)) {
            readNanos += pollFile(file, device);
          }
        }
        pendingFiles.computeIfPresent(
            file.target, (_, _) -> file.history.isComplete() ? null : file);
      }
      // A longer pause after reading a large save would be added to its latency on the next reader.
      Trial.sleepAfterPoll(startNanos + readNanos);
    }
    return null;
  }

  /** Returns the nanoseconds that it took to read and compare a changed file. */
  private long pollFile(SavedFile file, int device) throws IOException {
    Path root = trial.getSystem().getRoot(device, file.target.folder());
    try {
      FileStamp stamp = FileStamp.findStamp(root, file.target.path()).orElse(null);
      if (stamp != null && !stamp.equals(file.stampsByDevice[device])) {
        long startNanos = System.nanoTime();
        byte[] bytes = Files.readAllBytes(root.resolve(file.target.path()));
        file.history.recordObservation(device, bytes, System.nanoTime());
        file.stampsByDevice[device] = stamp;
        return System.nanoTime() - startNanos;
      }
    } catch (NoSuchFileException _) {
      // Syncthing removes the old file before it renames the new one into place.
    } catch (IOException error) {
      throw new IOException(file.target + ": " + error.getMessage(), error);
    }
    return 0;
  }

  private Path resolvePath(int device, Target target) {
    return trial.getSystem().getRoot(device, target.folder()).resolve(target.path());
  }
}
