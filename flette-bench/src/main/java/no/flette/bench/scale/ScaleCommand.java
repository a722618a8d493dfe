package no.flette.bench.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import no.flette.bench.row.Figures;
import no.flette.cli.home.Directories;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The command behind {@code bin/bench s8} and {@code bin/bench f1}. */
@Command(
    sortOptions = false,
    description = {
      "Runs a round on this machine, and in S8 another with 10 devices. The subcommands do the same"
          + " on several machines. See docs/benchmarks.md."
    })
public final class ScaleCommand implements Callable<Integer> {
  private static final int REFERENCE_DEVICE_COUNT = 10;
  private static final Duration LOCAL_START_DELAY = LinkProbe.LEAD_TIME.plusSeconds(5);

  /** Selects one host's part of a plan. */
  static final class HostOptions {
    @Parameters(paramLabel = "DIRECTORY", description = "This host's copy of what init created.")
    private Path directory = Path.of("");

    @Option(names = "--host", description = "This host's name in the plan.")
    private String name = PlanOptions.LOOPBACK_HOST;

    @Option(names = "--online", description = "The devices that take part. Default: all.")
    private @Nullable Integer onlineCount;

    Host openHost(Duration timeout) throws IOException {
      Plan plan = Plan.readFrom(directory);
      if (!plan.listHosts(plan.deviceCount()).contains(name)) {
        throw new IOException("--host " + name + " has no node in the plan");
      }
      return new Host(directory, plan, name, timeout);
    }

    int getOnlineCount(Plan plan) throws IOException {
      int count = Objects.requireNonNullElse(onlineCount, plan.deviceCount());
      PlanOptions.checkDeviceCount(plan, count);
      return count;
    }
  }

  @Mixin private PlanOptions planOptions = new PlanOptions();

  @Option(names = "--directory", description = "The parent of the data. Default: ${DEFAULT-VALUE}.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--fault",
      scope = ScopeType.INHERIT,
      description = "How 7 servers fail: ${COMPLETION-CANDIDATES}. Default: KILL.")
  private Round.Fault fault = Round.Fault.KILL;

  @Option(
      names = "--timeout",
      scope = ScopeType.INHERIT,
      description = "The seconds that one wait may take. Default: 900.")
  private int timeoutSeconds = 900;

  @Option(names = "--help", usageHelp = true, scope = ScopeType.INHERIT)
  boolean isHelpRequested;

  @Spec private @Nullable CommandSpec spec;

  private final Scenario scenario;

  private ScaleCommand(Scenario scenario) {
    this.scenario = scenario;
  }

  /** The first of {@code arguments} names the scenario. */
  public static void main(String[] arguments) {
    Scenario scenario = Scenario.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    System.exit(
        createCommandLine(scenario).execute(Arrays.copyOfRange(arguments, 1, arguments.length)));
  }

  static CommandLine createCommandLine(Scenario scenario) {
    return new CommandLine(new ScaleCommand(scenario))
        .setCommandName("bench " + scenario.name().toLowerCase(Locale.ROOT))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((error, commandLine, _) -> {
          if (!(error instanceof IOException)) {
            throw error;
          }
          commandLine.getErr().println(scenario + ": no valid figure: " + error);
          return CommandLine.ExitCode.SOFTWARE;
        });
  }

  /** A failed run keeps its files and logs. */
  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan = planOptions.createPlan(scenario);
    Path directory =
        Files.createTempDirectory(Files.createDirectories(parentDirectory), "flette-bench-");
    Host.createCluster(directory, plan);
    Host host = new Host(directory, plan, PlanOptions.LOOPBACK_HOST, getTimeout());
    int smallCount =
        Math.clamp(REFERENCE_DEVICE_COUNT, plan.getMinDeviceCount(), plan.deviceCount());
    try {
      RoundReport large = runLocalRound(host, new Round(1, plan.deviceCount(), fault));
      if (scenario == Scenario.S8) {
        RoundReport small = runLocalRound(host, new Round(2, smallCount, fault));
        double ratio =
            large.computeLatencyMillis(Phase.IMPORT, 99)
                / small.computeLatencyMillis(Phase.IMPORT, 99);
        printLine("S8: " + new Figures().addFigure("import_p99_ratio", ratio));
      }
    } finally {
      host.stopNodes(host.listNodes(plan.deviceCount()));
    }
    Directories.deleteRecursively(directory);
    return CommandLine.ExitCode.OK;
  }

  @Command(name = "init", description = "Creates the plan and the homes. Copy them to each host.")
  void createPlan(@Parameters(paramLabel = "DIRECTORY") Path directory, @Mixin PlanOptions options)
      throws IOException {
    Host.createCluster(directory, options.createPlan(scenario));
  }

  @Command(
      name = "start",
      description = "Starts this host's nodes, and waits until they are synced.")
  void startHost(@Mixin HostOptions options) throws IOException, InterruptedException {
    Host host = options.openHost(getTimeout());
    host.bringOnline(options.getOnlineCount(host.plan()));
  }

  @Command(name = "record", description = "Runs and verifies this host's part of a round.")
  void recordRound(
      @Mixin HostOptions options,
      @Option(names = "--round", required = true, description = "1, then 2, and so on.") int number,
      @Option(names = "--start-time", required = true, paramLabel = "UNIX_SECONDS") long startTime,
      @Option(names = "--records", required = true, paramLabel = "DIRECTORY") Path records)
      throws IOException, InterruptedException {
    Host host = options.openHost(getTimeout());
    Round round = new Round(number, options.getOnlineCount(host.plan()), fault);
    HostRecord record = RoundRecorder.recordRound(host, round, Instant.ofEpochSecond(startTime));
    record.writeTo(records);
    if (!record.failures().isEmpty()) {
      throw new IOException(String.join("\n", record.failures()));
    }
  }

  @Command(name = "report", description = "Prints a round's figures from the records of all hosts.")
  void printReport(
      @Parameters(paramLabel = "DIRECTORY") Path directory,
      @Option(names = "--round", required = true) int number,
      @Option(names = "--records", required = true, paramLabel = "DIRECTORY") Path records)
      throws IOException {
    Plan plan = Plan.readFrom(directory);
    Round round = HostRecord.readFrom(records, number, plan.getDeviceHost(0)).round();
    List<HostRecord> hosts = new ArrayList<>();
    for (String name : plan.listHosts(round.onlineCount())) {
      hosts.add(HostRecord.readFrom(records, number, name));
    }
    RoundReport report = new RoundReport(new Workload(plan, round), hosts);
    Files.write(
        records.resolve("round-" + number + "-saves.tsv"), report.getDeliveries().formatTable());
    report.formatLines().forEach(this::printLine);
    report.requireValid();
  }

  @Command(name = "stop", description = "Kills this host's nodes.")
  void stopHost(@Mixin HostOptions options) throws IOException {
    Host host = options.openHost(getTimeout());
    host.stopNodes(host.listNodes(host.plan().deviceCount()));
  }

  @Command(name = "simulate", description = "Counts the messages per save, in virtual time.")
  void simulateCosts(
      @Mixin PlanOptions options,
      @Option(names = "--failure", defaultValue = "none", description = "${COMPLETION-CANDIDATES}.")
          CostSimulation.Failure failure)
      throws IOException {
    new CostSimulation(options.createPlan(scenario)).measureCosts(failure).forEach(this::printLine);
  }

  private RoundReport runLocalRound(Host host, Round round)
      throws IOException, InterruptedException {
    host.bringOnline(round.onlineCount());
    HostRecord record =
        RoundRecorder.recordRound(host, round, Instant.now().plus(LOCAL_START_DELAY));
    RoundReport report = new RoundReport(new Workload(host.plan(), round), List.of(record));
    report.formatLines().forEach(this::printLine);
    report.requireValid();
    return report;
  }

  private Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  private void printLine(String line) {
    Objects.requireNonNull(spec).commandLine().getOut().println(line);
  }
}
