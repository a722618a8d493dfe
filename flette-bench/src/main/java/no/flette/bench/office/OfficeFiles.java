package no.flette.bench.office;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import no.flette.bench.workload.FileStamp;
import no.flette.bench.workload.SaveLoad;
import no.flette.bench.workload.SaveLoad.Target;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.TestFiles;

/** Generates the office import and the ordinary saves, with real file sizes. */
public final class OfficeFiles {
  static final int MEGABYTE = 1_000_000;
  static final int MEDIAN_SAVE_BYTES = 100_000;
  static final int MAX_SAVE_BYTES = MEGABYTE;

  private static final double SAVE_SIGMA = 1.2;
  private static final int DRAWING_PERCENT = 3;
  private static final int MEDIAN_DRAWING_BYTES = 220_000;
  private static final double DRAWING_SIGMA = 2;
  private static final int MAX_DRAWING_BYTES = 100 * MEGABYTE;
  private static final int EXISTING_FILE_COUNT = 500;

  private final Trial trial;
  private final OfficeSize size;
  private final List<Target> targets = new ArrayList<>();

  OfficeFiles(Trial trial, OfficeSize size) {
    this.trial = trial;
    this.size = size;
  }

  /** Returns the sizes of an import's drawings by file index. */
  public static Map<Integer, Integer> drawDrawingSizes(int fileCount, int maxBytes, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Integer, Integer> sizesByIndex = new TreeMap<>();
    while (sizesByIndex.size() < fileCount * DRAWING_PERCENT / 100) {
      sizesByIndex.put(
          random.nextInt(fileCount),
          TestFiles.drawLogNormalSize(random, MEDIAN_DRAWING_BYTES, DRAWING_SIGMA, maxBytes));
    }
    return sizesByIndex;
  }

  StagedTree stageImport() throws IOException {
    return stageTree("import", size.getImportFileCount(), trial.getRandom().nextLong());
  }

  /** Generates an import tree in which 3% of the files are drawings. */
  StagedTree stageTree(String name, int fileCount, long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    int maxBytes = Math.toIntExact(size.scaleCount(MAX_DRAWING_BYTES));
    return trial.stageTree(
        MAIN_FOLDER,
        name,
        root -> {
          TestFiles.writeImportTree(root, fileCount, random.nextLong());
          for (var drawing : drawDrawingSizes(fileCount, maxBytes, random.nextLong()).entrySet()) {
            Path file = root.resolve(TestFiles.getImportPath(drawing.getKey()));
            TestFiles.writeRandomFile(file, drawing.getValue(), random.nextLong());
          }
        });
  }

  SaveLoad createOrdinaryLoad(double savesPerSecond) throws IOException {
    return createLoad(savesPerSecond, trial.listDevices(), OfficeFiles::drawSaveSize);
  }

  /** Draws the size of an ordinary save. */
  public static int drawSaveSize(RandomGenerator random) {
    return TestFiles.drawLogNormalSize(random, MEDIAN_SAVE_BYTES, SAVE_SIGMA, MAX_SAVE_BYTES);
  }

  /**
   * Half of the load's files exist. The others are in one directory, and new at their first save.
   */
  SaveLoad createLoad(
      double savesPerSecond, List<Integer> writers, ToIntFunction<RandomGenerator> sizeSampler)
      throws IOException {
    if (targets.isEmpty()) {
      for (FileStamp file : trial.populateFolder(MAIN_FOLDER, EXISTING_FILE_COUNT).files()) {
        targets.add(new Target(MAIN_FOLDER, "base/new-%d.bin".formatted(targets.size())));
        targets.add(new Target(MAIN_FOLDER, file.path()));
      }
    }
    return new SaveLoad(trial, targets, savesPerSecond, writers, sizeSampler);
  }
}
