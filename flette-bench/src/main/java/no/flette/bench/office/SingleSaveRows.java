package no.flette.bench.office;

import static no.flette.bench.office.OfficeFiles.MEGABYTE;
import static no.flette.bench.row.Row.MAIN_FOLDER;
import static no.flette.bench.workload.Trial.WRITER;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import no.flette.bench.row.Figures;
import no.flette.bench.row.Stopwatch;
import no.flette.bench.workload.SaveLoad;
import no.flette.bench.workload.SingleSave;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.TestFiles;

/** R2, R3, R8 and R9: saves in an otherwise idle office. */
final class SingleSaveRows {
  static final List<Integer> LARGE_SAVE_BYTES = List.of(20 * MEGABYTE, 200 * MEGABYTE);

  private static final List<Integer> SMALL_SAVE_BYTES = List.of(100_000, MEGABYTE);
  private static final int SMALL_SAVE_COUNT = 10;

  /** Syncthing delays a save that follows another within 250 ms. */
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(400);

  private static final int WARM_UP_SAVE_COUNT = 1000;
  private static final double WARM_UP_SAVES_PER_SECOND = 50;
  private static final int FAN_OUT_SAVE_COUNT = 500;
  private static final int EDITED_FILE_BYTES = 1 << 30;
  private static final int COPIED_TREE_PERCENT = 10;

  private SingleSaveRows() {}

  static void measureSmallSaves(Office office) throws IOException, InterruptedException {
    measureNewFiles(office, "cold");
    try (SaveLoad load = office.files.createOrdinaryLoad(WARM_UP_SAVES_PER_SECOND)) {
      load.startSaving(Math.toIntExact(office.size.scaleCount(WARM_UP_SAVE_COUNT)));
      load.collectSamples();
    }
    measureNewFiles(office, "warm");
  }

  static void measureLargeSaves(Office office) throws IOException, InterruptedException {
    for (int byteCount : LARGE_SAVE_BYTES) {
      List<Double> seconds = measureLargeSave(office, "R3", WRITER, byteCount);
      String label = "R3 max_%s_s".formatted(formatSize(office.size.scaleCount(byteCount)));
      office.measurements.add(new Measurement(label, Collections.max(seconds)));
    }
  }

  static void measureFanOut(Office office) throws IOException, InterruptedException {
    measureLargeSave(office, "R9", WRITER, LARGE_SAVE_BYTES.getLast());
    try (SaveLoad load = office.files.createOrdinaryLoad(office.size.getSavesPerSecond())) {
      office.waitUntilIdle();
      Office.Meter meter = office.startMeter(WRITER);
      load.startSaving(Math.toIntExact(office.size.scaleCount(FAN_OUT_SAVE_COUNT)));
      office.recordSaves(
          "R9 p99", load.collectSamples(), OfficeFiles.MAX_SAVE_BYTES, meter.readCosts());
    }
  }

  static void measureReuse(Office office) throws IOException {
    measureEdit(office);
    measureSaveAs(office);
    measureTreeCopy(office);
  }

  /** Waits for an idle office, and then times saves of {@code fullByteCount} times the scale. */
  static List<Double> measureLargeSave(Office office, String row, int writer, int fullByteCount)
      throws IOException, InterruptedException {
    office.waitUntilIdle();
    OfficeSize size = office.size;
    return measureRewrites(
        office, row, writer, size.scaleCount(fullByteCount), size.getLargeSaveCount());
  }

  /** The first save creates a file, and the others replace all of its bytes in place. */
  static List<Double> measureRewrites(
      Office office, String row, int writer, long byteCount, int saveCount)
      throws IOException, InterruptedException {
    String path = "%s-%d.bin".formatted(row, byteCount);
    String name = row + " " + formatSize(byteCount);
    return measureSaves(office, name, writer, byteCount, Collections.nCopies(saveCount, path));
  }

  private static void measureNewFiles(Office office, String phase)
      throws IOException, InterruptedException {
    office.waitUntilIdle();
    for (int byteCount : SMALL_SAVE_BYTES) {
      String name = phase + "_" + formatSize(byteCount);
      List<String> paths =
          IntStream.range(0, SMALL_SAVE_COUNT)
              .mapToObj(index -> "%s-%d.bin".formatted(name, index))
              .toList();
      measureSaves(office, "R2 " + name, WRITER, byteCount, paths);
    }
  }

  private static List<Double> measureSaves(
      Office office, String name, int writer, long byteCount, List<String> paths)
      throws IOException, InterruptedException {
    Office.Meter meter = office.startMeter(writer);
    List<Double> seconds = new ArrayList<>();
    for (String path : paths) {
      SingleSave save = office.createSave(writer, path);
      long seed = office.trial.getRandom().nextLong();
      Files.write(save.getFile(), TestFiles.generateBytes(Math.toIntExact(byteCount), seed));
      seconds.add(save.timeArrival());
      Thread.sleep(SAVE_INTERVAL);
    }
    meter.recordTransfers(name, seconds, byteCount);
    return seconds;
  }

  private static void measureEdit(Office office) throws IOException {
    SingleSave save = office.createSave(WRITER, "model.bin");
    long byteCount = importFile(office, save.path(), EDITED_FILE_BYTES);
    Office.Meter meter = office.startMeter(WRITER);
    save.overwriteBytes(save.getFile());
    meter.recordTransfers("R8 edit", List.of(save.timeArrival()), byteCount);
  }

  private static void measureSaveAs(Office office) throws IOException {
    long byteCount = importFile(office, "plan.dwg", LARGE_SAVE_BYTES.getLast());
    SingleSave save = office.createSave(WRITER, "plan-b.dwg");
    Path edited = office.trial.getDirectory().resolve(save.path());
    save.overwriteBytes(Files.copy(office.getRoot(WRITER).resolve("plan.dwg"), edited));
    Office.Meter meter = office.startMeter(WRITER);
    Files.copy(edited, save.getFile());
    meter.recordTransfers("R8 save_as", List.of(save.timeArrival()), byteCount);
  }

  private static void measureTreeCopy(Office office) throws IOException {
    Trial trial = office.trial;
    int fileCount = office.size.getImportFileCount() * COPIED_TREE_PERCENT / 100;
    long seed = trial.getRandom().nextLong();
    trial.importTree(MAIN_FOLDER, office.files.stageTree("project", fileCount, seed));
    StagedTree copy = office.files.stageTree("project-copy", fileCount, seed);
    office.waitUntilIdle();
    Office.Meter meter = office.startMeter(WRITER);
    Stopwatch stopwatch = new Stopwatch();
    copy.copyInto(office.getRoot(WRITER));
    trial.waitForFiles(trial.listReaders(), MAIN_FOLDER, copy.files());
    meter.recordTransfers("R8 copy", List.of(stopwatch.getSeconds()), copy.getByteCount());
  }

  /** Gives every device a file of {@code fullByteCount} times the scale, and returns its size. */
  private static long importFile(Office office, String name, int fullByteCount) throws IOException {
    long byteCount = office.size.scaleCount(fullByteCount);
    office.trial.importTree(MAIN_FOLDER, office.trial.stageFile(MAIN_FOLDER, name, byteCount));
    office.waitUntilIdle();
    return byteCount;
  }

  private static String formatSize(long byteCount) {
    return Figures.formatValue((double) byteCount / MEGABYTE) + "MB";
  }
}
