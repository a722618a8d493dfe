package no.flette.bench.scale;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import no.flette.cli.cluster.FreePorts;
import no.flette.testkit.process.TestFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define a {@link Plan}. */
final class PlanOptions {
  static final String LOOPBACK_HOST = "127.0.0.1";
  private static final int FILES_PER_FOLDER = 133_334;
  private static final int LARGE_SAVE_BYTES = 200_000_000;
  private static final int MIN_SERVER_COUNT = 10 + Workload.FAILED_SERVER_COUNT;

  @Option(names = "--seed", description = "Default: random.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--servers", description = "Default: 30.")
  private int serverCount = 30;

  @Option(names = "--devices", description = "Default: 130.")
  private int deviceCount = 130;

  @Option(names = "--folders", description = "Default: 15.")
  private int folderCount = 15;

  @Option(
      names = "--scale",
      description = "Multiplies the file counts, and the largest sizes. Default: 1.")
  private double scale = 1;

  @Option(names = "--rate", description = "Saves per second. Default: 70.")
  private double savesPerSecond = 70;

  @Option(
      names = "--phase",
      description = "The seconds allowed for an import. Default: 30, and 60 in F1.")
  private @Nullable Double phaseSeconds;

  @Option(
      names = "--base-port",
      description = "The first of servers + 1 ports. Default: free ones.")
  private int basePort;

  @Option(names = "--server-hosts", split = ",", description = "Default: " + LOOPBACK_HOST)
  private List<String> serverHosts = List.of(LOOPBACK_HOST);

  @Option(
      names = "--device-hosts",
      split = ",",
      description =
          "The first gets only device 0, which has all folders. Default: " + LOOPBACK_HOST)
  private List<String> deviceHosts = List.of(LOOPBACK_HOST);

  Plan createPlan(Scenario scenario) throws IOException {
    double seconds =
        Objects.requireNonNullElse(phaseSeconds, scenario == Scenario.F1 ? 60.0 : 30.0);
    Plan plan =
        new Plan(
            scenario,
            seed,
            serverCount,
            deviceCount,
            folderCount,
            (int) Math.ceil(FILES_PER_FOLDER * scale),
            (int) Math.ceil(TestFiles.IMPORT_FILE_COUNT * scale),
            (int) Math.ceil(LARGE_SAVE_BYTES * scale),
            savesPerSecond,
            Math.round(seconds * 1000),
            basePort == 0 ? FreePorts.findRange(serverCount + 1) : basePort,
            serverHosts,
            deviceHosts);
    requireOption(
        serverCount >= MIN_SERVER_COUNT, "--servers must be at least " + MIN_SERVER_COUNT);
    requireOption(folderCount >= Plan.FOLDERS_PER_DEVICE, "--folders must be at least 3");
    requireOption(
        scale > 0 && savesPerSecond > 0 && seconds >= 1,
        "--scale and --rate must be positive, and --phase at least 1");
    checkDeviceCount(plan, deviceCount);
    return plan;
  }

  static void checkDeviceCount(Plan plan, int count) throws IOException {
    requireOption(
        count >= plan.getMinDeviceCount() && count <= plan.deviceCount(),
        "the device count must be at least %d and at most the plan's %d, found %d"
            .formatted(plan.getMinDeviceCount(), plan.deviceCount(), count));
  }

  private static void requireOption(boolean isValid, String message) throws IOException {
    if (!isValid) {
      throw new IOException(message);
    }
  }
}
