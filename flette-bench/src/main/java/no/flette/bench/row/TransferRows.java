package no.flette.bench.row;

import static no.flette.bench.row.Row.MAIN_FOLDER;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import no.flette.bench.system.FletteSystem;
import no.flette.bench.system.Link;
import no.flette.bench.system.Topology;
import no.flette.bench.workload.SingleSave;
import no.flette.bench.workload.StagedTree;
import no.flette.bench.workload.Trial;
import no.flette.testkit.process.TestFiles;

/** S3, S4 and S5: bulk transfers, and small changes to bulk data. */
final class TransferRows {
  private static final int LARGE_FILE_MIB = 1024;
  private static final String LARGE_FILE_NAME = "large.bin";

  /** Changes the writer's folder and waits for the readers. */
  interface Change {
    /** Returns the seconds from the end of the write to the last arrival. */
    double applyChange() throws IOException;
  }

  private TransferRows() {}

  static Figures measureImport(Trial trial, Options options)
      throws IOException, InterruptedException {
    int fileCount = options.scaleCount(TestFiles.IMPORT_FILE_COUNT);
    StagedTree tree = trial.stageImportTree(MAIN_FOLDER, "import", fileCount);
    Figures figures = measureTransfer(trial, options, tree, "import_s");
    if (hasDiskRoofline(trial, options)) {
      Path directory = trial.getDirectory();
      double seconds =
          DiskRoofline.timeImportTrees(directory, trial.listReaders().size(), fileCount)
              + DiskRoofline.timeSequentialWrite(
                  directory, (long) (tree.getByteCount() * FletteSystem.EXPANSION_FACTOR));
      addRoofline(figures, "import_s", "disk", seconds);
    }
    return figures;
  }

  static Figures measureLargeFile(Trial trial, Options options)
      throws IOException, InterruptedException {
    StagedTree file = stageLargeFile(trial, options);
    Figures figures = measureTransfer(trial, options, file, "transfer_s");
    figures.addFigure("mb_per_s", file.getByteCount() / 1e6 / figures.getValue("transfer_s"));
    if (hasDiskRoofline(trial, options)) {
      double copyCount = FletteSystem.EXPANSION_FACTOR + trial.listReaders().size();
      double seconds =
          DiskRoofline.timeSequentialWrite(
              trial.getDirectory(), (long) (file.getByteCount() * copyCount));
      addRoofline(figures, "transfer_s", "disk", seconds);
    }
    return figures;
  }

  static Figures measureSmallChanges(Trial trial, Options options) throws IOException {
    trial.importTree(MAIN_FOLDER, stageLargeFile(trial, options));
    Figures figures = new Figures();
    measureChange(trial, figures, "overwrite", () -> overwriteBytes(trial));
    measureChange(trial, figures, "insert", () -> insertBytes(trial));
    return figures;
  }

  private static StagedTree stageLargeFile(Trial trial, Options options) throws IOException {
    return trial.stageFile(
        MAIN_FOLDER, LARGE_FILE_NAME, (long) options.scaleCount(LARGE_FILE_MIB) << 20);
  }

  private static Figures measureTransfer(Trial trial, Options options, StagedTree tree, String name)
      throws IOException {
    trial.waitUntilIdle(trial.listDevices());
    CpuMeter cpuMeter = new CpuMeter(trial);
    Stopwatch stopwatch = new Stopwatch();
    trial.importTree(MAIN_FOLDER, tree);
    Figures figures =
        cpuMeter.addCpuFigures(new Figures().addKeyFigure(name, stopwatch.getSeconds()));
    if (!options.link().equals(Link.UNLIMITED)) {
      Topology topology = trial.getTopology();
      double factor =
          topology.proxiedDevice() == Trial.WRITER ? trial.getSystem().getExpansionFactor() : 1;
      addRoofline(
          figures, name, "link", tree.getByteCount() * factor / options.link().bytesPerSecond());
    }
    trial.waitUntilSynced(trial.listDevices());
    return figures;
  }

  private static boolean hasDiskRoofline(Trial trial, Options options) {
    return trial.getSystem() instanceof FletteSystem && options.link().equals(Link.UNLIMITED);
  }

  private static void addRoofline(Figures figures, String name, String resource, double seconds) {
    figures
        .addFigure(resource + "_roofline_s", seconds)
        .addFigure("roofline_ratio", figures.getValue(name) / seconds);
  }

  /** The traffic includes metadata, framing and TLS, so it is an upper bound on the content. */
  static void measureChange(Trial trial, Figures figures, String name, Change change)
      throws IOException {
    trial.waitUntilIdle(trial.listDevices());
    long startByteCount = getSentByteCount(trial);
    figures.addKeyFigure(name + "_s", change.applyChange());
    trial.waitUntilSynced(trial.listDevices());
    figures.addFigure(
        name + "_sent_before_coding_mb",
        (getSentByteCount(trial) - startByteCount) / 1e6 / trial.getSystem().getExpansionFactor());
    trial.verifyDevices();
  }

  private static long getSentByteCount(Trial trial) {
    return Objects.requireNonNull(trial.getTopology().proxy()).getSentByteCount();
  }

  private static double overwriteBytes(Trial trial) throws IOException {
    SingleSave save = createLargeSave(trial);
    save.overwriteBytes(save.getFile());
    return save.timeArrival();
  }

  /** Writes the new version outside the folder and renames it over the old one. */
  private static double insertBytes(Trial trial) throws IOException {
    SingleSave save = createLargeSave(trial);
    Path file = save.getFile();
    Path staged = trial.getDirectory().resolve(LARGE_FILE_NAME);
    try (InputStream input = Files.newInputStream(file);
        OutputStream output = Files.newOutputStream(staged)) {
      // An early offset shifts nearly the whole file.
      output.write(input.readNBytes(trial.getRandom().nextInt(1 << 20)));
      output.write(save.drawEditBytes());
      input.transferTo(output);
    }
    Trial.syncFileSystem(staged);
    Files.move(staged, file, StandardCopyOption.ATOMIC_MOVE);
    return save.timeArrival();
  }

  private static SingleSave createLargeSave(Trial trial) {
    return new SingleSave(trial, Trial.WRITER, trial.listReaders(), MAIN_FOLDER, LARGE_FILE_NAME);
  }
}
