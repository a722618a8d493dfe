package no.flette.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import no.flette.bench.RunOptions.SystemFactory;
import no.flette.bench.row.Figures;
import no.flette.bench.row.Options;
import no.flette.bench.row.RooflineRow;
import no.flette.bench.row.Row;
import no.flette.bench.system.Link;
import no.flette.bench.system.LinkProxy;
import no.flette.bench.system.SyncSystem;
import no.flette.bench.system.Topology;
import no.flette.bench.workload.ConflictProbe;
import no.flette.bench.workload.MachineLock;
import no.flette.bench.workload.Trial;
import no.flette.cli.home.Directories;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command behind {@code bin/bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Times and verifies workloads on real processes. See docs/benchmarks.md.")
public final class BenchCommand implements Callable<Integer> {
  enum Peer {
    SYNCTHING
  }

  @Parameters(paramLabel = "ROW", description = "${COMPLETION-CANDIDATES}. Default: S1 S2 S3.")
  private List<Row> rows = List.of(Row.S1, Row.S2, Row.S3);

  @Mixin private final RunOptions runOptions = new RunOptions();

  @Option(names = "--servers", description = "Default: 30.")
  private int serverCount = 30;

  @Option(names = "--readers", description = "Default: 3 for S1 to S3 except S1U, otherwise 1.")
  private @Nullable Integer readerCount;

  @Option(names = "--scale", description = "Multiplies file, byte and sample counts. Default: 1.")
  private double scale = 1;

  @Option(names = "--rate", description = "Saves per second. Default: 70 for S1, 14 for S2.")
  private @Nullable Double savesPerSecond;

  @Option(names = "--link", description = "One device's rate and round trip, e.g. 20mbit,40ms.")
  private Link link = Link.UNLIMITED;

  @Option(names = "--link-device", description = "That device. Default: 0, the writer.")
  private int linkDevice = Trial.WRITER;

  @Option(names = "--peer", description = "Also run this system: ${COMPLETION-CANDIDATES}.")
  private @Nullable Peer peer;

  @Option(names = "--lock", description = "Prepare in parallel with other users of this file.")
  private @Nullable Path lockFile;

  @Option(names = "--directory", description = "The parent of the data. Default: ${DEFAULT-VALUE}.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--plot", description = "Run nothing; print this saved output as an SVG plot.")
  private @Nullable Path plottedFile;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean isHelpRequested;

  @Spec private @Nullable CommandSpec spec;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new BenchCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Link.class, Link::parseLink);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (plottedFile != null) {
      printPlot(plottedFile);
      return CommandLine.ExitCode.OK;
    }
    checkOptions();
    boolean isValid = true;
    for (Row row : rows) {
      isValid &= runRow(row);
    }
    return isValid ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private void printPlot(Path file) {
    try {
      printLine(LatencyPlot.renderSvg(Files.readAllLines(file)).strip());
    } catch (IOException | IllegalArgumentException error) {
      throw new ParameterException(getCommandLine(), "cannot plot %s: %s".formatted(file, error));
    }
  }

  private void checkOptions() {
    runOptions.checkOptions(getCommandLine());
    requireOption(scale > 0 && scale <= 100, "--scale must be above 0 and at most 100");
    requireOption(savesPerSecond == null || savesPerSecond > 0, "--rate must be positive");
    for (Row row : rows) {
      requireOption(
          !runOptions.isPeerOnly() || (peer != null && row.supportsPeer()),
          "--only-peer needs --peer and rows that have a peer; the row is " + row);
      int minServerCount = row.getMinServerCount();
      requireOption(
          serverCount >= minServerCount && serverCount <= 255,
          "--servers must be from %d to 255 for %s".formatted(minServerCount, row));
      requireOption(getReaderCount(row) > 0, "--readers must be positive");
      int lastDevice = row.countsTraffic() ? Trial.WRITER : getReaderCount(row);
      requireOption(
          linkDevice >= 0 && linkDevice <= lastDevice,
          "--link-device must be from 0 to %d for %s".formatted(lastDevice, row));
    }
  }

  private void requireOption(boolean isValid, String message) {
    if (!isValid) {
      throw new ParameterException(getCommandLine(), message);
    }
  }

  /** Alternates between the systems, so that a change in the machine's load affects all. */
  private boolean runRow(Row row) throws IOException, InterruptedException {
    Map<String, SystemFactory> factoriesByName = listSystems(row);
    Map<String, List<Figures>> runsBySystem = new LinkedHashMap<>();
    int runCount = runOptions.listSeeds().size();
    for (long seed : runOptions.listSeeds()) {
      Figures fletteFigures = null;
      for (Map.Entry<String, SystemFactory> system : factoriesByName.entrySet()) {
        String label = row == Row.ROOFLINE ? row.name() : row + " " + system.getKey();
        Figures figures;
        try (MachineLock lock = lockFile == null ? null : new MachineLock(lockFile)) {
          figures = runOnce(row, label, system.getValue(), seed, lock);
        }
        if (figures == null) {
          continue;
        }
        runsBySystem.computeIfAbsent(label, _ -> new ArrayList<>()).add(figures);
        if (system.getKey().equals(RunOptions.FLETTE)) {
          fletteFigures = figures;
        } else if (fletteFigures != null) {
          printLine(label + " / flette: " + figures.formatRatios(fletteFigures));
        }
      }
    }
    // A summary of the valid runs alone would hide the others.
    runsBySystem.values().removeIf(runs -> runs.size() < runCount);
    if (runCount > 1) {
      runsBySystem.forEach(
          (label, runs) -> printLine(label + " median (range): " + Figures.summarizeRuns(runs)));
    }
    return runsBySystem.size() == factoriesByName.size();
  }

  private Map<String, SystemFactory> listSystems(Row row) throws IOException {
    Map<String, SystemFactory> factoriesByName =
        new LinkedHashMap<>(runOptions.listFletteSystems());
    if (peer == Peer.SYNCTHING && row.supportsPeer()) {
      factoriesByName.putAll(runOptions.listPeerSystems());
    }
    return factoriesByName;
  }

  /** Prints and returns the figures. A failed run returns null and keeps its files. */
  private @Nullable Figures runOnce(
      Row row, String label, SystemFactory factory, long seed, @Nullable MachineLock lock)
      throws IOException, InterruptedException {
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "flette-bench-")
            .toAbsolutePath();
    Options options = new Options(scale, savesPerSecond, link);
    double startLoad = readLoadAverage();
    Figures figures;
    try {
      figures =
          row == Row.ROOFLINE
              ? RooflineRow.measureMachine(directory, options)
              : runTrial(row, factory, directory, options, seed, lock);
    } catch (IOException error) {
      PrintWriter errorOutput = getCommandLine().getErr();
      errorOutput.printf(
          "%s: no valid figure with seed %d: %s%nThe files and logs are in %s%n",
          label, seed, error, directory);
      errorOutput.flush();
      return null;
    }
    figures
        .addFigure("load_before", startLoad)
        .addFigure("load_after", readLoadAverage())
        .addFigure("scale", scale);
    printLine(label + ": " + figures + " seed=" + seed);
    StageBreakdown.summarizeLogs(directory).forEach(this::printLine);
    if (!runOptions.keepsData()) {
      deleteInParallel(directory);
    }
    return figures;
  }

  private Figures runTrial(
      Row row,
      SystemFactory factory,
      Path directory,
      Options options,
      long seed,
      @Nullable MachineLock lock)
      throws IOException, InterruptedException {
    boolean hasProxy = row.countsTraffic() || !link.equals(Link.UNLIMITED);
    try (LinkProxy proxy = hasProxy ? new LinkProxy(link) : null) {
      Topology topology =
          new Topology(
              serverCount,
              1 + getReaderCount(row),
              row.listFolders(),
              row.getRetention(),
              proxy,
              linkDevice);
      try (SyncSystem system = factory.createSystem(directory.resolve("cluster"), topology)) {
        Trial trial = new Trial(system, topology, directory, seed, runOptions.getTimeout());
        trial.setMachineLock(lock);
        Figures figures = row.measureTrial(trial, options);
        trial.verifyDevices();
        ConflictProbe.verifyConflictHandling(trial, Row.MAIN_FOLDER);
        return figures;
      }
    }
  }

  /** With online discard each unlink waits for the disk, so one thread would need minutes. */
  private static void deleteInParallel(Path directory) throws IOException {
    try (Stream<Path> paths =
        Files.find(directory, Integer.MAX_VALUE, (_, attributes) -> attributes.isRegularFile())) {
      paths.toList().parallelStream()
          .forEach(file -> {
            try {
              Files.delete(file);
            } catch (IOException error) {
              throw new UncheckedIOException(error);
            }
          });
    }
    Directories.deleteRecursively(directory);
  }

  private int getReaderCount(Row row) {
    return Objects.requireNonNullElse(readerCount, row.getDefaultReaderCount());
  }

  private static double readLoadAverage() {
    return ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
  }

  private void printLine(String line) {
    getCommandLine().getOut().println(line);
    getCommandLine().getOut().flush();
  }

  private CommandLine getCommandLine() {
    return Objects.requireNonNull(spec).commandLine();
  }
}
