package no.flette.testkit.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import no.flette.cli.home.Durations;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The command behind {@code bin/check-promises}. */
@Command(name = "check-promises", description = "Checks P1-P6 on real processes under faults.")
public final class CheckPromisesCommand {
  private static final String RECORDS_DESCRIPTION =
      "Directory of the records. Default: DIR/records.";

  @Option(
      names = "--help",
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CheckPromisesCommand())
            .registerConverter(Duration.class, Durations::parseDuration)
            .registerConverter(RunDirectory.class, text -> new RunDirectory(Path.of(text)))
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Command(name = "run", description = "Create, run and check a cluster on this machine.")
  int runLocally(
      @Parameters(paramLabel = "DIR") RunDirectory directory,
      @Mixin PlanOptions options,
      @Option(
              names = "--wipe-rounds",
              paramLabel = "N",
              description = "Afterwards, wipe 7 servers and await their repair N times.")
          int wipeRoundCount)
      throws IOException {
    options.createRun(directory);
    return printReport(LocalRun.runPlan(directory, wipeRoundCount));
  }

  @Command(name = "init", description = "Create the plan and the homes, to copy to each machine.")
  void createRun(@Parameters(paramLabel = "DIR") RunDirectory directory, @Mixin PlanOptions options)
      throws IOException {
    options.createRun(directory);
  }

  @Command(
      name = "record",
      description = "Run some nodes until SIGTERM. Repeat the same command after a power loss.")
  void recordNodes(
      @Parameters(paramLabel = "DIR") RunDirectory directory,
      @Option(names = "--nodes", paramLabel = "NAME", split = ",", required = true)
          List<String> nodes,
      @Option(
              names = "--start-time",
              paramLabel = "SECONDS",
              required = true,
              description = "Unix time at which the workload starts, the same on every machine.")
          long startEpochSeconds,
      @Option(names = "--records", paramLabel = "PATH", description = RECORDS_DESCRIPTION)
          @Nullable Path records)
      throws IOException {
    RunClock clock = new RunClock(startEpochSeconds * 1000);
    try (Machine machine = new Machine(directory, selectRecords(directory, records), clock)) {
      machine.runNodes(nodes);
      System.out.println("complete: " + String.join(",", nodes));
      machine.waitForFailure();
    }
  }

  @Command(name = "check", description = "Check the collected records of all nodes.")
  int checkRecords(
      @Parameters(paramLabel = "DIR") RunDirectory directory,
      @Option(names = "--records", paramLabel = "PATH", description = RECORDS_DESCRIPTION)
          @Nullable Path records)
      throws IOException {
    return printReport(
        Checker.checkRecords(directory.readPlan(), selectRecords(directory, records)));
  }

  @Command(name = "trace", description = "Print the records of some paths, and all faults.")
  void tracePaths(
      @Parameters(paramLabel = "DIR") RunDirectory directory,
      @Parameters(paramLabel = "TEXT", description = "A part of the paths.") String text,
      @Option(names = "--records", paramLabel = "PATH", description = RECORDS_DESCRIPTION)
          @Nullable Path records)
      throws IOException {
    Plan plan = directory.readPlan();
    PathTrace.formatTrace(
            plan, RecordFile.readAllEvents(plan, selectRecords(directory, records)), text)
        .forEach(System.out::println);
  }

  private static Path selectRecords(RunDirectory directory, @Nullable Path records) {
    return records == null ? directory.getRecordDirectory() : records;
  }

  private static int printReport(Report report) {
    System.out.println(report);
    return report.listViolatedPromises().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
