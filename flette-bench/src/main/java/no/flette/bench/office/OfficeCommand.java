package no.flette.bench.office;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import no.flette.bench.RunOptions;
import no.flette.bench.RunOptions.SystemFactory;
import no.flette.bench.StageBreakdown;
import no.flette.bench.office.OfficeRow.Layout;
import no.flette.bench.row.Figures;
import no.flette.bench.row.Row;
import no.flette.bench.row.Stopwatch;
import no.flette.bench.system.Link;
import no.flette.bench.system.SwitchedNetwork;
import no.flette.bench.system.SyncSystem;
import no.flette.bench.system.Topology;
import no.flette.bench.workload.ConflictProbe;
import no.flette.bench.workload.Trial;
import no.flette.cli.cluster.ClusterSpec;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command behind {@code bin/bench office}, which starts it in an empty network namespace. */
@Command(
    name = "bench office",
    sortOptions = false,
    description = "Times and verifies an office on capped links. See docs/performance.md.")
public final class OfficeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ROW", description = "${COMPLETION-CANDIDATES}. Default: R1 to R6.")
  private List<OfficeRow> rows =
      List.of(OfficeRow.R1, OfficeRow.R2, OfficeRow.R3, OfficeRow.R5, OfficeRow.R6);

  @Mixin private final OfficeSize size = new OfficeSize();
  @Mixin private final RunOptions options = new RunOptions();

  @Option(names = "--no-peer", description = "Do not run Syncthing.")
  private boolean omitsPeer;

  @Option(names = "--directory", description = "The parent of the data. Default: ${DEFAULT-VALUE}.")
  private Path parentDirectory = Path.of("/dev/shm");

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean isHelpRequested;

  @Spec private @Nullable CommandSpec spec;

  private int failedRunCount;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new OfficeCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Link.class, Link::parseLink);
  }

  /** Alternates between the systems, so that a change in the machine's load affects all. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    options.checkOptions(getCommandLine());
    size.checkOptions(getCommandLine(), rows.contains(OfficeRow.R1F));
    Map<String, SystemFactory> peers = listPeers();
    Map<String, SystemFactory> systems = new LinkedHashMap<>(options.listFletteSystems());
    systems.putAll(peers);
    if (systems.isEmpty()) {
      throw new ParameterException(getCommandLine(), "--only-peer needs a peer and a row for it");
    }
    List<Long> seeds = options.listSeeds();
    OfficeSummary summary =
        new OfficeSummary(List.copyOf(systems.keySet()), peers.keySet(), seeds.size());
    for (long seed : seeds) {
      for (List<OfficeRow> group : OfficeRow.groupRows(rows).values()) {
        for (Map.Entry<String, SystemFactory> system : systems.entrySet()) {
          String name = system.getKey();
          List<OfficeRow> supportedRows =
              group.stream().filter(row -> row.supportsPeer() || !peers.containsKey(name)).toList();
          if (!supportedRows.isEmpty()) {
            runOnce(name, system.getValue(), supportedRows, seed)
                .forEach(measurement -> summary.addMeasurement(name, measurement));
          }
        }
      }
    }
    String failures = failedRunCount == 0 ? "" : ", %d INVALID RUNS".formatted(failedRunCount);
    printLine(summary.formatTable("%n%s, seeds %s%s".formatted(size, seeds, failures)));
    return failedRunCount == 0 ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private Map<String, SystemFactory> listPeers() {
    try {
      return omitsPeer || rows.stream().noneMatch(OfficeRow::supportsPeer)
          ? Map.of()
          : options.listPeerSystems();
    } catch (IOException error) {
      throw new ParameterException(
          getCommandLine(), "use --syncthing PATH or --no-peer: " + error.getMessage(), error);
    }
  }

  /** Prints and returns the measurements. A run that fails its verification has none. */
  private List<Measurement> runOnce(
      String name, SystemFactory factory, List<OfficeRow> group, long seed)
      throws IOException, InterruptedException {
    Stopwatch stopwatch = new Stopwatch();
    try (ScratchDirectory directory = new ScratchDirectory(parentDirectory, options.keepsData())) {
      printLine("%s %s seed=%d in %s".formatted(name, group, seed, directory.getPath()));
      try {
        Office office = runOffice(factory, group, directory.getPath(), seed);
        office.measurements.forEach(measurement -> printLine("  " + measurement));
        office.profile.forEach(measurement -> printLine("    " + measurement));
        StageBreakdown.summarizeLogs(directory.getPath()).forEach(this::printLine);
        Figures conditions =
            new Figures()
                .addFigure("link_mbit", office.linkRate * Byte.SIZE / 1e6)
                .addFigure("run_s", stopwatch.getSeconds())
                .addFigure(
                    "load", ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
        printLine("  verified: " + conditions);
        return office.measurements;
      } catch (IOException error) {
        failedRunCount++;
        printLine("  no valid figure: %s%n  logs: %s".formatted(error, directory.copyLogs()));
        return List.of();
      }
    }
  }

  private Office runOffice(SystemFactory factory, List<OfficeRow> group, Path directory, long seed)
      throws IOException, InterruptedException {
    Layout layout = group.getFirst().layout;
    int officeDeviceCount = layout.getOfficeDeviceCount(size);
    try (SwitchedNetwork network = new SwitchedNetwork(size.getOfficeLink())) {
      network.addOfficeNodes(size.getServerCount(), officeDeviceCount);
      for (int site = 0; site < layout.siteCount; site++) {
        network.addSite(layout.devicesPerSite, size.getSiteLink());
      }
      Topology topology =
          new Topology(
              size.getServerCount(),
              officeDeviceCount + layout.siteCount * layout.devicesPerSite,
              List.of(Row.MAIN_FOLDER),
              ClusterSpec.DEFAULT_RETENTION,
              null,
              0,
              network);
      try (SyncSystem system = factory.createSystem(directory.resolve("cluster"), topology)) {
        Trial trial = new Trial(system, topology, directory, seed, options.getTimeout());
        Office office = new Office(trial, network, size, officeDeviceCount);
        for (OfficeRow row : group) {
          row.measureRow(office);
        }
        trial.verifyDevices();
        ConflictProbe.verifyConflictHandling(trial, Row.MAIN_FOLDER);
        return office;
      }
    }
  }

  private void printLine(String line) {
    getCommandLine().getOut().println(line);
  }

  private CommandLine getCommandLine() {
    return Objects.requireNonNull(spec).commandLine();
  }
}
