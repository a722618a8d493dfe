package no.flette.testkit.checker;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import no.flette.cli.cluster.FreePorts;
import no.flette.testkit.checker.Plan.Burst;
import no.flette.testkit.process.TestFiles;
import picocli.CommandLine.Option;

/** The options that define a run. */
final class PlanOptions {
  private static final int DRAWING_PERCENT = 3;

  @Option(names = "--seed", description = "Seed of the workload and the faults. Default: 1.")
  long seed = 1;

  @Option(names = "--duration", description = "Length of the workload. Default: 2m.")
  Duration duration = Duration.ofMinutes(2);

  @Option(names = "--servers", description = "Number of servers. Default: 15.")
  int serverCount = 15;

  @Option(names = "--devices", description = "Number of writing devices. Default: 4.")
  int deviceCount = 4;

  @Option(names = "--bursts", description = "Number of imports, evenly spaced. Default: 1.")
  int burstCount = 1;

  @Option(names = "--burst-files", description = "Files per import. Default: 50000.")
  int burstFileCount = TestFiles.IMPORT_FILE_COUNT;

  @Option(
      names = "--faults",
      split = ",",
      arity = "0..1",
      description =
          "Any of ${COMPLETION-CANDIDATES}, or no value for none. Default: all but FULL_DISK and"
              + " FULL_GRID, which need a file system for each node.")
  List<Fault.Kind> faultKinds =
      List.copyOf(EnumSet.complementOf(EnumSet.of(Fault.Kind.FULL_DISK, Fault.Kind.FULL_GRID)));

  @Option(
      names = "--real-sizes",
      description =
          "Save files of up to 32 MiB that share chunks, and make every second import a copy.")
  boolean hasRealSizes;

  @Option(
      names = "--server-splits",
      description = "Partitions between servers that all devices still reach. Default: 0.")
  int serverSplitCount;

  @Option(names = "--retention", description = "As in 'cluster init'. Default: 30d.")
  Duration retention = Duration.ofDays(30);

  @Option(names = "--repair-after", description = "As in 'cluster init'. Default: 1h.")
  Duration repairAfter = Duration.ofHours(1);

  @Option(names = "--server-hosts", split = ",", description = "As in 'cluster init'.")
  List<String> serverHosts = List.of(RunDirectory.LOOPBACK_HOST);

  @Option(
      names = "--base-port",
      description = "The first of 2 ports per server. Default: free ones.")
  int basePort;

  void createRun(RunDirectory directory) throws IOException {
    if (deviceCount < 1 || burstCount < 0 || burstFileCount < 1) {
      throw new IOException(
          "--devices and --burst-files must be positive, and --bursts at least 0");
    }
    long durationMillis = duration.toMillis();
    List<String> devices = Plan.listNames('d', deviceCount);
    Random random = new Random(seed);
    List<Burst> bursts = new ArrayList<>();
    for (int index = 0; index < burstCount; index++) {
      long startMillis = durationMillis * (4L * index + 1) / (4L * burstCount);
      String device = devices.get(random.nextInt(deviceCount));
      String contentName = "burst-" + (hasRealSizes ? index - index % 2 : index);
      bursts.add(
          new Burst(
              "burst-" + index,
              device,
              startMillis,
              burstFileCount,
              contentName,
              hasRealSizes ? DRAWING_PERCENT : 0));
    }
    Plan plan =
        new Plan(
            seed,
            serverCount,
            deviceCount,
            durationMillis,
            retention.toMillis(),
            basePort > 0 ? basePort : FreePorts.findRange(2 * serverCount),
            serverHosts,
            hasRealSizes,
            bursts,
            new FaultPlanner(seed, serverCount, deviceCount, durationMillis)
                .planFaults(faultKinds, serverSplitCount));
    directory.createCluster(plan, repairAfter);
  }
}
