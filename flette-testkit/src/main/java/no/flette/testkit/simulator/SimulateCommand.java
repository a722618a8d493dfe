package no.flette.testkit.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code bin/simulate}. */
@Command(name = "simulate", description = "Runs seeded simulations and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL_SEED_COUNT = 5000;

  @Option(names = "--seeds", required = true, description = "The number of seeds to run.")
  private long seedCount;

  @Option(names = "--first-seed", description = "The first seed. Default: 1.")
  private long firstSeed = 1;

  @Option(names = "--jobs", description = "The number of threads. Default: one per core.")
  private int jobCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many failures. Default: 10.")
  private int maxFailureCount = 10;

  @Option(names = "--trace", description = "Print every step and stack trace; implies one job.")
  private boolean isTracing;

  @Option(names = "--rebalancing", description = "Resize disks and add servers in every run.")
  private boolean forcesRebalancing;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean isHelpRequested;

  private final AtomicLong nextIndex = new AtomicLong();
  private long completedCount;
  private long failureCount;
  private long writeCount;
  private long acknowledgedCount;
  private long faultCount;
  private long releasedShareCount;
  private long digest;
  private Duration maxConvergenceTime = Duration.ZERO;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (seedCount < 1 || jobCount < 1 || maxFailureCount < 1) {
      System.err.println("simulate: --seeds, --jobs and --max-failures must be positive");
      return CommandLine.ExitCode.USAGE;
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> jobs = new ArrayList<>();
      for (int job = 0; job < (isTracing ? 1 : jobCount); job++) {
        jobs.add(executor.submit(this::runSeeds));
      }
      for (Future<?> job : jobs) {
        job.get();
      }
    }
    printSummary();
    return failureCount == 0 ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private void runSeeds() {
    for (long index; (index = nextIndex.getAndIncrement()) < seedCount; ) {
      addResult(
          Simulation.runSeed(
              firstSeed + index, forcesRebalancing, isTracing ? System.out::println : null));
    }
  }

  private synchronized void addResult(Simulation.Result result) {
    completedCount++;
    writeCount += result.writeCount();
    acknowledgedCount += result.acknowledgedCount();
    faultCount += result.faultCount();
    releasedShareCount += result.releasedShareCount();
    digest += result.traceDigest();
    if (result.convergenceTime().compareTo(maxConvergenceTime) > 0) {
      maxConvergenceTime = result.convergenceTime();
    }
    Throwable failure = result.failure();
    if (failure != null) {
      if (isTracing) {
        failure.printStackTrace(System.out);
      }
      System.out.println("seed " + result.seed() + " failed: " + failure.getMessage());
      System.out.println(
          "  replay: " + result.getReplayCommand() + (forcesRebalancing ? " --rebalancing" : ""));
      if (++failureCount >= maxFailureCount) {
        nextIndex.set(seedCount);
      }
    }
    if (completedCount % PROGRESS_INTERVAL_SEED_COUNT == 0 && completedCount < seedCount) {
      printSummary();
    }
  }

  private synchronized void printSummary() {
    Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    System.out.printf(
        Locale.ROOT,
        "%d seeds, %d failed; %d writes, %d acknowledged, %d faults, %d checked releases;"
            + " longest convergence %.1f s; digest %016x; %.3f CPU s per seed%n",
        completedCount,
        failureCount,
        writeCount,
        acknowledgedCount,
        faultCount,
        releasedShareCount,
        maxConvergenceTime.toMillis() / 1e3,
        digest,
        cpuTime.toMillis() / 1e3 / completedCount);
  }
}
