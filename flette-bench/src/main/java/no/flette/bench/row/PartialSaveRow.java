package no.flette.bench.row;

import static java.nio.file.StandardOpenOption.APPEND;
import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import no.flette.bench.workload.FileStamp;
import no.flette.bench.workload.Trial;

/** S2H: counts the saves of which a reader shows an incomplete state, for each way to save. */
final class PartialSaveRow {
  private static final int SAVES_PER_METHOD = 100;
  private static final int WRITE_COUNT = 4;
  private static final int WRITE_BYTES = 4096;
  private static final double MIN_PAUSE_MILLIS = 1;
  private static final double MAX_PAUSE_MILLIS = 500;

  /** How an application divides a save into {@link #WRITE_COUNT} writes. */
  private enum Method {
    /** Truncates the file and keeps it open. */
    IN_PLACE,
    /** Writes a temporary file and renames it over the file. */
    RENAME,
    /** Truncates the file, and closes it after each write. */
    REOPEN
  }

  private record Save(Method method, String path, Duration pause, long contentSeed) {}

  private record Result(Method method, boolean wasPartial, double latencyMillis) {}

  private PartialSaveRow() {}

  static Figures measurePartialSaves(Trial trial, Options options)
      throws IOException, InterruptedException {
    int saveCount = options.scaleCount(SAVES_PER_METHOD);
    List<FileStamp> files =
        trial.populateFolder(MAIN_FOLDER, saveCount * Method.values().length).files();
    trial.waitUntilIdle(trial.listDevices());
    double meanIntervalNanos = 1e9 / options.getSaveRate(SaveRows.OFFICE_SAVES_PER_SECOND);
    SplittableRandom random = trial.getRandom();
    List<Result> results = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Result>> futures = new ArrayList<>();
      for (FileStamp file : files) {
        Method method = Method.values()[futures.size() % Method.values().length];
        Save save = new Save(method, file.path(), drawPause(random), random.nextLong());
        Thread.sleep(Duration.ofNanos((long) (random.nextExponential() * meanIntervalNanos)));
        futures.add(executor.submit(() -> observeSave(trial, save, file, executor)));
      }
      for (Future<Result> future : futures) {
        results.add(future.get());
      }
    } catch (ExecutionException error) {
      throw new IOException(error.getMessage(), error);
    }
    return summarizeResults(results).addFigure("saves_per_method", saveCount);
  }

  /** Returns a log-uniform pause. */
  private static Duration drawPause(SplittableRandom random) {
    double millis =
        MIN_PAUSE_MILLIS * Math.pow(MAX_PAUSE_MILLIS / MIN_PAUSE_MILLIS, random.nextDouble());
    return Duration.ofNanos((long) (millis * 1e6));
  }

  /** Polls the first reader from before the first write until it has the complete file. */
  private static Result observeSave(
      Trial trial, Save save, FileStamp oldStamp, ExecutorService executor)
      throws IOException, InterruptedException, ExecutionException {
    Path root = trial.getSystem().getRoot(trial.listReaders().getFirst(), MAIN_FOLDER);
    Future<Long> closeNanos = executor.submit(() -> writeFile(trial, save));
    AtomicBoolean wasPartial = new AtomicBoolean();
    trial.waitUntil(
        () -> "the complete " + root.resolve(save.path()),
        () -> {
          FileStamp stamp = FileStamp.findStamp(root, save.path()).orElse(oldStamp);
          boolean isNew = !stamp.equals(oldStamp);
          boolean isComplete = stamp.size() == WRITE_COUNT * WRITE_BYTES;
          wasPartial.compareAndSet(false, isNew && !isComplete);
          return isNew && isComplete;
        });
    long arrivalNanos = System.nanoTime();
    return new Result(save.method(), wasPartial.get(), (arrivalNanos - closeNanos.get()) / 1e6);
  }

  /** Returns the time at which the save was complete. */
  private static long writeFile(Trial trial, Save save) throws IOException, InterruptedException {
    Path file = trial.getSystem().getRoot(Trial.WRITER, MAIN_FOLDER).resolve(save.path());
    Path target = save.method() == Method.RENAME ? Path.of(file + ".tmp") : file;
    SplittableRandom random = new SplittableRandom(save.contentSeed());
    byte[] bytes = new byte[WRITE_BYTES];
    OutputStream output = Files.newOutputStream(target);
    try {
      for (int index = 0; index < WRITE_COUNT; index++) {
        if (index > 0 && save.method() == Method.REOPEN) {
          output.close();
          Thread.sleep(save.pause());
          output = Files.newOutputStream(target, APPEND);
        } else if (index > 0) {
          Thread.sleep(save.pause());
        }
        random.nextBytes(bytes);
        output.write(bytes);
      }
    } finally {
      output.close();
    }
    if (save.method() == Method.RENAME) {
      Files.move(target, file, StandardCopyOption.ATOMIC_MOVE);
    }
    long closeNanos = System.nanoTime();
    trial.expectFile(Trial.WRITER, MAIN_FOLDER, save.path());
    return closeNanos;
  }

  private static Figures summarizeResults(List<Result> results) {
    List<Double> millis = results.stream().map(Result::latencyMillis).toList();
    Figures figures =
        new Figures()
            .addKeyFigure("save_p99_ms", Figures.computePercentile(millis, 99))
            .addKeyFigure("save_p50_ms", Figures.computePercentile(millis, 50));
    for (Method method : Method.values()) {
      figures.addKeyFigure(
          method.name().toLowerCase(Locale.ROOT) + "_partial_count",
          (double)
              results.stream()
                  .filter(result -> result.method() == method && result.wasPartial())
                  .count());
    }
    return figures;
  }
}
